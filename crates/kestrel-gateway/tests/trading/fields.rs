//! Which fields an order may have, and which ones its reports mirror.

use kestrel_book::Side;

use crate::world::{ALPHA, BETA, World};

const ORDER: &str = "55=X|54=1|40=2|44=10|38=10";

#[test]
fn identifiers_that_differ_in_any_byte_or_in_length_name_different_orders() {
    let mut world = World::start();
    for length in [7, 8, 9, 23, 24, 25, 64] {
        for index in 0..=length {
            let name: String = (0..length)
                .map(|other| if other == index { 'b' } else { 'a' })
                .collect();
            world
                .send_message(&format!("D 11={name}|55=X|54=1|40=2|44=10|38=1"))
                .expect_message(&format!("150=0|11={name}"));
        }
    }
}

#[test]
fn field_that_could_change_the_meaning_is_refused_by_its_tag() {
    let fields = [
        "15=USD",
        "22=4",
        "48=US1",
        "63=2",
        "64=20270101",
        "65=WI",
        "75=20270101",
        "77=C",
        "78=1|79=A",
        "99=1",
        "110=1",
        "111=1",
        "114=Y",
        "120=JPY",
        "152=5",
        "167=OPT",
        "168=20270101-00:00:00",
        "200=202703",
        "201=0",
        "202=5",
        "207=XLON",
        "210=1",
        "211=1",
        "231=100",
        "386=1|336=PRE",
        "388=0",
        "423=1",
        "461=OPASPS",
        "541=20270101",
        "847=1",
        "854=1",
    ];
    let mut world = World::start();
    world
        .send_message(&format!("D 11=rest|{ORDER}"))
        .expect_message("150=0");

    for field in fields {
        let text = format!(
            "58=tag {} is not supported",
            field.split('=').next().unwrap()
        );
        for trader_index in [ALPHA, BETA] {
            world.traders[trader_index].send_message(&format!("D 11=X|{ORDER}|{field}"));
            world.expect_message_of(trader_index, &format!("150=8|39=8|103=11|{text}"));
        }
        world
            .send_message(&format!("G 11=X|41=rest|{ORDER}|{field}"))
            .expect_message(&format!("35=9|39=0|{text}"));
    }

    world
        .send_message("D 11=X|55=X|54=1|40=1|44=10|38=10")
        .expect_message("150=8|58=tag 44 (Price) would not limit a market order");
    world
        .send_message("q 11=X|530=1|55=X|200=202703")
        .expect_message("35=r|531=0|58=tag 200 is not supported");
    assert_eq!(world.count_entries(), 1);
    assert_eq!(world.get_cluster().get_order_count(), 1);
}

#[test]
fn harmless_fields_are_accepted() {
    let fields = "21=1|58=text|63=0|100=XKES|167=CS|453=1|448=P|447=D|452=3|526=S|528=A";
    World::start()
        .send_message(&format!("D 11=X|{ORDER}|{fields}"))
        .expect_message("150=0");
}

#[test]
fn ignoring_unknown_tags_does_not_cover_the_terms_of_later_versions() {
    let mut world = World::start();
    world.traders[BETA].send_message(&format!("D 5001=H|11=X|{ORDER}|453=1|448=P|5002=G|452=53"));
    world.expect_message_of(BETA, "150=0");
    world.traders[BETA].send_message(&format!("D 11=Y|{ORDER}|1138=1"));
    world.expect_message_of(BETA, "150=8|58=tag 1138 is not supported");
}

#[test]
fn reports_are_routed_back_to_the_sender_of_the_request() {
    let mut world = World::start();
    world
        .send_message(&format!("D 50=DESK|57=VENUE|115=FUND|11=X|{ORDER}"))
        .expect_message("150=0|57=DESK|50=VENUE|128=FUND");
    world.enter_other_order(Side::Sell, 1, 10);
    world.expect_message("150=F|57=DESK|50=VENUE|128=FUND");
    world
        .send_message("F 50=RISK|11=Y|41=X|55=X|54=1")
        .expect_message("150=4|57=RISK|128=");
    world
        .send_message("F 50=RISK|11=Z|41=unknown|55=X|54=1")
        .expect_message("35=9|57=RISK");
}

#[test]
fn longest_identifiers_are_accepted_and_longer_ones_refused() {
    let text = "x".repeat(64);
    let mut world = World::start();
    world
        .send_message(&format!("D 11={text}|1={text}|{ORDER}"))
        .expect_message(&format!("150=0|11={text}|1={text}"));
    for fields in [
        format!("11={text}y"),
        format!("11=X|1={text}y"),
        format!("50={text}|115={text}|116={text}|11=X"),
    ] {
        world
            .send_message(&format!("D {fields}|{ORDER}"))
            .expect_message("150=8|103=11");
    }
}
