//! The facts of FIX 4.4 that validation needs: the fields of the header and of the messages that the gateway serves.
//!
//! A list of numbers is separated by spaces, and `A-B` includes both ends.

use std::sync::LazyLock;

use crate::tag::Tag;

/// The highest tag of FIX 4.4.
pub const TAG_MAX: Tag = 956;
const UNDEFINED_TAGS: &str = "20 24 46 47 51 76 86 92 101 105 109 125 166 173-187 204 205 219 261 314 319 370 439 440 449 450 465 653 685 809 831";
const INSTRUMENT: &str = "22 48 55 65 106 107 167 200-202 206 207 223-228 231 239 240 255 348-351 454 460 461 470-472 \
    541 543 667 691 762 864 873-876 947";
const UNDERLYING: &str = "311 241-247 256 305-310 312 313 315-318 362-365 435 436 457 462 463 542 592-595 763 810 \
    877-879 882-887 941";
const ORDER_REFERENCE: &str = "1 11 54 453 526 583 660 711 788 898 913-919";
const QUANTITY_AND_TEXT: &str = "38 58 60 152 354 355 376 468 469 516 581";
const ORDER_TERMS: &str = "12 13 15 18 21 40 44 59 63 64 70 75 77 78 99 100 110 111 114 120 121 126 168 192 193 203 \
    210 211 218 220-222 229 235 236 377 386 388 389 423 427 432 479-481 494 497 513 528 529 544 582 589-591 635 640 \
    662 663 696-699 701 761 775 835-838 840-844 846-849 854";

/// Each message type with its required body tags, and all its body tags outside repeating groups.
const MESSAGES: [(u8, &[Tag], &[&str]); 12] = [
    (b'0', &[], &["112"]),
    (b'1', &[112], &["112"]),
    (b'2', &[7, 16], &["7 16"]),
    (b'3', &[45], &["45 58 354 355 371-373"]),
    (b'4', &[36], &["36 123"]),
    (b'5', &[], &["58 354 355"]),
    (
        b'A',
        &[98, 108],
        &["95 96 98 108 141 383 384 464 553 554 789"],
    ),
    (
        b'D',
        &[11, 40, 54, 60],
        &[
            INSTRUMENT,
            ORDER_REFERENCE,
            QUANTITY_AND_TEXT,
            ORDER_TERMS,
            "23 81 117 140 232",
        ],
    ),
    (
        b'F',
        &[11, 41, 54, 60],
        &[
            INSTRUMENT,
            ORDER_REFERENCE,
            QUANTITY_AND_TEXT,
            "37 41 66 586",
        ],
    ),
    (
        b'G',
        &[11, 40, 41, 54, 60],
        &[
            INSTRUMENT,
            ORDER_REFERENCE,
            QUANTITY_AND_TEXT,
            ORDER_TERMS,
            "37 41 66 586",
        ],
    ),
    (b'H', &[11, 54], &[INSTRUMENT, ORDER_REFERENCE, "37 790"]),
    (
        b'q',
        &[11, 60, 530],
        &[
            INSTRUMENT,
            UNDERLYING,
            "11 54 58 60 336 354 355 526 530 625",
        ],
    ),
];

/// An allocation has parties, which have sub-ids.
const GROUP_DEPTH_MAX: usize = 3;
/// Each repeating group's counter and members. The first member begins an entry.
const GROUPS: [(Tag, &str); 14] = [
    (78, "79 80 467 539 661 736"),
    (232, "233 234"),
    (384, "372 385"),
    (386, "336 625"),
    (453, "448 447 452 802"),
    (454, "455 456"),
    (457, "458 459"),
    (539, "524 525 538 804"),
    (627, "628-630"),
    (711, UNDERLYING),
    (802, "523 803"),
    (804, "545 805"),
    (864, "865-868"),
    (887, "888 889"),
];

#[derive(Clone, Copy, Default)]
pub enum Format {
    #[default]
    Text,
    /// An integer that is not negative.
    Count,
    Integer,
    Decimal,
    Time,
    Date,
    /// One of these characters, or any if there are none.
    Character(&'static str),
    /// These characters, separated by spaces.
    Characters(&'static str),
    /// One of this list of numbers.
    Code(&'static str),
    /// One of these space-separated words.
    Word(&'static str),
}

const SECURITY_TYPES: &str = "ABS AMENDED AN BA BN BOX BRADY BRIDGE BUYSELL CB CD CL CMBS CMO COFO COFP CORP CP CPP CS \
    DEFLTED DINP DN DUAL EUCD EUCORP EUCP EUSOV EUSUPRA FAC FADN FOR FORWARD FUT GO IET LOFC LQN MATURED MBS MF MIO \
    MLEG MPO MPP MPT MT MTN NONE ONITE OPT PEF PFAND PN PS PZFJ RAN REPLACD REPO RETIRED REV RVLV RVLVTRM SECLOAN \
    SECPLEDGE SPCLA SPCLO SPCLT STN STRUCT SUPRA SWING TAN TAXA TBA TBILL TBOND TCAL TD TECP TERM TINT TIPS TNOTE TPRN \
    TRAN USTB UST VRDN WAR WITHDRN XCN XLINKD YANK YCD";

/// The other fields are text.
const FORMATS: &[(Format, &str)] = &[
    (
        Format::Count,
        "7 9 16 34 36 45 78 90 93 95 108 212 232 348 350 354 362 364 369 383 384 386 453 454 457 539",
    ),
    (Format::Count, "627 630 711 789 802 804 864 887"),
    (
        Format::Integer,
        "226 244 315 371 462 538 661 663 698 803 805 847",
    ),
    (
        Format::Decimal,
        "12 38 44 80 99 110 111 140 152 192 202 210 211 218 223 227 228 231 236 245 246 316 389 435 436",
    ),
    (
        Format::Decimal,
        "469 516 640 662 697 810 849 867 879 882-886 898",
    ),
    (Format::Time, "52 60 122 126 168 586 629"),
    (
        Format::Date,
        "64 75 193 224 225 229 240-242 247 432 541 542 696 701 866 873 874 915-917",
    ),
    (Format::Character(""), "206 317 525"),
    (Format::Character("YN"), "43 97 114 121 123 141 377 464 497"),
    (Format::Character("01"), "591"),
    (Format::Character("012"), "468 589 590"),
    (Format::Character("123"), "21 544"),
    (Format::Character("123456"), "13"),
    (Format::Character("0123456"), "81 388"),
    (Format::Character("1234567"), "530"),
    (Format::Character("01234567"), "59"),
    (Format::Character("0123456789"), "63"),
    (Format::Character("123456789ABCDEFG"), "54"),
    (Format::Character("123456789ABCDEFGHI"), "447"),
    (Format::Character("12346789DEGIJKLMP"), "40"),
    (Format::Character("CFOR"), "77"),
    (Format::Character("RS"), "385"),
    (Format::Character("MNOY"), "480"),
    (Format::Character("123NY"), "481"),
    (Format::Character("AGIPRW"), "528"),
    (
        Format::Characters("0123456789ABCDEFGHIJKLMNOPQRSUVWXYZabcde"),
        "18",
    ),
    (Format::Characters("123456789A"), "529"),
    (Format::Code("0 1"), "201 203 835 841 854"),
    (Format::Code("0-2"), "427 775 837 843"),
    (Format::Code("0-3"), "836 842 919"),
    (Format::Code("0-6"), "98"),
    (Format::Code("0-17 99"), "373"),
    (Format::Code("1 2"), "838 844"),
    (Format::Code("1 2 99"), "875"),
    (Format::Code("1-4"), "582 788 840 846"),
    (Format::Code("1-4 99"), "865"),
    (Format::Code("1-4 6-8"), "581"),
    (Format::Code("1-5 99"), "660"),
    (Format::Code("1-11"), "423"),
    (Format::Code("1-13"), "460"),
    (Format::Code("1-22 24-38"), "452"),
    (Format::Word("1 2 3 4 5 6 7 8 9 A B C D E F G H I J"), "22"),
    (Format::Word("1 2 3 4 5 9 B C E F H I L M"), "635"),
    (Format::Word("ISO-2022-JP EUC-JP Shift_JIS UTF-8"), "347"),
    (Format::Word(SECURITY_TYPES), "167"),
];

pub fn iter_numbers(list: &str) -> impl Iterator<Item = Tag> {
    list.split(' ').flat_map(|item| {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let [first, last] =
            [first, last].map(|text| text.parse().expect("the lists of this module hold numbers"));
        first..=last
    })
}

#[derive(Clone, Default)]
pub struct FieldDefinition {
    pub format: Format,
    /// Empty unless the field is the counter of a repeating group.
    pub group_members: Vec<Tag>,
    /// One bit for each [`MessageDefinition`] whose body may hold the field outside a repeating group.
    message_mask: u16,
    /// The corresponding mask for the fields of the message's repeating groups.
    group_mask: u16,
}

#[derive(Clone, Copy)]
pub struct MessageDefinition {
    pub required_tags: &'static [Tag],
    index: usize,
}

impl MessageDefinition {
    pub fn allows_field(&self, field: &FieldDefinition) -> bool {
        field.message_mask & (1 << self.index) != 0
    }
}

static FIELDS: LazyLock<Vec<Option<FieldDefinition>>> = LazyLock::new(|| {
    let mut fields = vec![FieldDefinition::default(); TAG_MAX as usize + 1];
    for &(format, tags) in FORMATS {
        iter_numbers(tags).for_each(|tag| fields[tag as usize].format = format);
    }
    for (counter, members) in GROUPS {
        fields[counter as usize].group_members = iter_numbers(members).collect();
    }
    for (index, (.., lists)) in MESSAGES.iter().enumerate() {
        lists
            .iter()
            .flat_map(|list| iter_numbers(list))
            .for_each(|tag| fields[tag as usize].message_mask |= 1 << index);
    }
    // Each pass reaches one level further into nested groups.
    for _ in 0..GROUP_DEPTH_MAX {
        for (counter, members) in GROUPS {
            let counter = &fields[counter as usize];
            let mask = counter.message_mask | counter.group_mask;
            iter_numbers(members).for_each(|tag| fields[tag as usize].group_mask |= mask);
        }
    }

    let mut fields: Vec<_> = fields.into_iter().map(Some).collect();
    iter_numbers(UNDEFINED_TAGS)
        .chain([0])
        .for_each(|tag| fields[tag as usize] = None);
    fields
});

/// Returns `None` for a tag that FIX 4.4 does not define.
pub fn find_field(tag: Tag) -> Option<&'static FieldDefinition> {
    FIELDS.get(usize::try_from(tag).ok()?)?.as_ref()
}

/// Returns `None` for a message that the gateway does not serve.
pub fn find_message(message_type: &[u8]) -> Option<MessageDefinition> {
    let index = MESSAGES
        .iter()
        .position(|message| [message.0] == message_type)?;
    Some(MessageDefinition {
        required_tags: MESSAGES[index].1,
        index,
    })
}

/// Returns whether FIX 4.4 defines `tag` anywhere in a message of `message_type`. A message that the gateway does not serve
/// counts as having all defined tags.
pub fn is_tag_known(tag: Tag, message_type: &[u8]) -> bool {
    find_field(tag).is_some_and(|field| {
        let mask = field.message_mask | field.group_mask;
        get_section(tag) != Section::Body
            || find_message(message_type).is_none_or(|message| mask & (1 << message.index) != 0)
    })
}

pub fn is_type_defined(message_type: &[u8]) -> bool {
    match message_type {
        [code] => code.is_ascii_alphanumeric() && !b"IOU".contains(code),
        code => matches!(code, [b'A', b'A'..=b'Z'] | [b'B', b'A'..=b'H']),
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Section {
    Header,
    Body,
    Trailer,
}

pub fn get_section(tag: Tag) -> Section {
    match tag {
        8 | 9 | 34 | 35 | 43 | 49 | 50 | 52 | 56 | 57 | 90 | 91 | 97 | 115 | 116 | 122 | 128
        | 129 => Section::Header,
        142..=145 | 212 | 213 | 347 | 369 | 627..=630 => Section::Header,
        10 | 89 | 93 => Section::Trailer,
        _ => Section::Body,
    }
}
