//! Compares the gateway's validation with QuickFIX's FIX 4.4 dictionary, for every tag in every message that it serves.

mod quickfix_data;

use std::collections::BTreeMap;

use kestrel_gateway::message::{Fields, Header, Message};
use kestrel_gateway::{Violation, validate_message};
use kestrel_protocol::ids::Timestamp;
use roxmltree::{Document, Node};

/// The gateway accepts any value of these enumerations, which it never reads. The values of 847 are open-ended.
const UNCHECKED_ENUMERATIONS: [i32; 4] = [233, 235, 803, 847];

/// The fields from the message's body down to one field: each enclosing group's counter and first member.
type FieldPath<'a> = Vec<&'a str>;

struct Dictionary<'a> {
    fields: BTreeMap<&'a str, Node<'a, 'a>>,
    components: BTreeMap<&'a str, Node<'a, 'a>>,
}

fn index_by_name<'a>(document: &'a Document<'a>, section: &str) -> BTreeMap<&'a str, Node<'a, 'a>> {
    let section = document
        .root_element()
        .children()
        .find(|node| node.has_tag_name(section))
        .unwrap();
    section
        .children()
        .filter_map(|node| Some((node.attribute("name")?, node)))
        .collect()
}

impl<'a> Dictionary<'a> {
    fn get_tag(&self, name: &str) -> i32 {
        self.fields[name]
            .attribute("number")
            .unwrap()
            .parse()
            .unwrap()
    }

    fn list_paths(&self, parent: Node<'a, 'a>) -> Vec<FieldPath<'a>> {
        let list_child =
            |child: Node<'a, 'a>| match (child.tag_name().name(), child.attribute("name").unwrap())
            {
                ("component", name) => self.list_paths(self.components[name]),
                ("group", name) => {
                    let members = self.list_paths(child);
                    let prefix = |path: &FieldPath<'a>| {
                        if *path == members[0] {
                            vec![name]
                        } else {
                            vec![name, members[0][0]]
                        }
                    };
                    members
                        .iter()
                        .map(|path| [prefix(path), path.clone()].concat())
                        .collect()
                }
                (_, name) => vec![vec![name]],
            };
        parent
            .children()
            .filter(Node::is_element)
            .flat_map(list_child)
            .collect()
    }

    fn list_enumeration(&self, name: &str) -> Vec<&'a str> {
        self.fields[name]
            .children()
            .filter_map(|value| value.attribute("enum"))
            .collect()
    }

    /// Returns the valid values to try, and the invalid ones.
    fn list_values(&self, name: &str) -> (Vec<&'a str>, Vec<&'a str>) {
        let enumeration = self.list_enumeration(name);
        if !enumeration.is_empty() {
            let others = "0 1 2 3 4 5 6 7 8 9 12 14 23 39 99 A B H I T Y z ?".split(' ');
            let is_checked = !UNCHECKED_ENUMERATIONS.contains(&self.get_tag(name));
            return (
                enumeration.clone(),
                others
                    .filter(|value| is_checked && !enumeration.contains(value))
                    .collect(),
            );
        }
        match self.fields[name].attribute("type").unwrap() {
            "UTCTIMESTAMP" => (vec!["20270107-01:02:03"], vec!["20270107"]),
            "LOCALMKTDATE" => (vec!["20270107"], vec!["20271307"]),
            "INT" | "LENGTH" | "SEQNUM" | "NUMINGROUP" => (vec!["1"], vec!["1.5"]),
            "AMT" | "FLOAT" | "PERCENTAGE" | "PRICE" | "PRICEOFFSET" | "QTY" => {
                (vec!["1.5"], vec!["1e5"])
            }
            "CHAR" => (vec!["x"], vec!["xx"]),
            _ => (vec!["x"], Vec::new()),
        }
    }

    /// Validates a message with its required fields, the fields of `path`, and `value` in the last of those.
    fn validate_path(
        &self,
        definition: Node<'a, 'a>,
        path: &[&str],
        value: &str,
    ) -> Option<Violation> {
        let is_required = |node: &Node<'_, '_>| {
            node.has_tag_name("field") && node.attribute("required") == Some("Y")
        };
        let required = definition
            .children()
            .filter(is_required)
            .map(|node| node.attribute("name").unwrap());
        let (last, enclosing) = path.split_last().unwrap();
        let names = required
            .filter(|name| name != last)
            .chain(enclosing.iter().copied());
        let fields = names.fold(Fields::default(), |fields, name| {
            fields.add_value(self.get_tag(name), self.list_values(name).0[0])
        });
        validate_fields(definition, fields.add_value(self.get_tag(last), value))
    }
}

fn validate_fields(definition: Node<'_, '_>, fields: Fields) -> Option<Violation> {
    let (message_type, mut bytes) = (
        definition.attribute("msgtype").unwrap().as_bytes()[0],
        Vec::new(),
    );
    Header {
        message_type,
        number: 1,
        sender: "A",
        target: "B",
        time: Timestamp(0),
        original_time: None,
    }
    .write_message(&fields.0, &mut bytes);
    validate_message(&Message::parse(&bytes).unwrap(), false)
        .err()
        .map(|(violation, _)| violation)
}

#[test]
#[ignore = "needs QuickFIX's dictionary in KESTREL_FIX44_DIRECTORY"]
fn validation_agrees_with_the_dictionary() {
    let path = quickfix_data::get_quickfix_path("FIX44.xml");
    let text = std::fs::read_to_string(path).unwrap();
    let document = Document::parse(&text).unwrap();
    let dictionary = Dictionary {
        fields: index_by_name(&document, "fields"),
        components: index_by_name(&document, "components"),
    };
    let sections = document
        .root_element()
        .children()
        .filter(|section| ["header", "trailer"].contains(&section.tag_name().name()));
    let envelope_names: Vec<_> = sections
        .flat_map(|section| dictionary.list_paths(section))
        .flatten()
        .collect();
    let messages = index_by_name(&document, "messages");
    let is_served = |node: &&Node<'_, '_>| {
        "0 1 2 3 4 5 A D F G H q"
            .split(' ')
            .any(|message_type| node.attribute("msgtype") == Some(message_type))
    };
    let (mut differences, mut check_count) = (Vec::new(), 0);
    for &definition in messages.values().filter(is_served) {
        let (paths, message) = (
            dictionary.list_paths(definition),
            definition.attribute("name").unwrap(),
        );
        for path in &paths {
            let (valid, invalid) = dictionary.list_values(path.last().unwrap());
            for value in valid.iter().chain(&invalid) {
                check_count += 1;
                if dictionary.validate_path(definition, path, value).is_none()
                    != valid.contains(value)
                {
                    differences.push(format!("{message} {path:?} {value}"));
                }
            }
        }
        let is_foreign = |name: &&&str| {
            !envelope_names.contains(name) && paths.iter().all(|path| path[0] != **name)
        };
        for name in dictionary.fields.keys().filter(is_foreign) {
            if dictionary.validate_path(definition, &[name], "1") != Some(Violation::UnexpectedTag)
            {
                differences.push(format!("{message} accepts {name}"));
            }
        }
    }
    let defined_tags: Vec<_> = dictionary
        .fields
        .keys()
        .map(|name| dictionary.get_tag(name))
        .collect();
    for tag in (0..1000).filter(|tag| !defined_tags.contains(tag)) {
        let violation = validate_fields(messages["Heartbeat"], Fields::default().add_value(tag, 1));
        assert_eq!(violation, Some(Violation::InvalidTag), "tag {tag}");
    }
    assert!(
        differences.is_empty() && check_count > 1000,
        "{check_count} checks: {differences:#?}"
    );
}
