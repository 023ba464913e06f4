//! Edits the fields of a trader's messages, and passes them through a gateway and the book. The gateway must then restart.
#![no_main]

#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/cluster.rs"]
mod cluster;
mod edit;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/trader.rs"]
mod trader;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/world.rs"]
mod world;

use kestrel_gateway::ParsedInput;
use world::World;

const MESSAGES: [(char, &str); 9] = [
    ('D', "11=1|1=A|55=X|54=1|40=2|44=10|59=1|38=5|18=6"),
    (
        'D',
        "50=S|11=2|55=X|54=5|40=2|44=11|59=6|126=20990101-00:00:00|38=5",
    ),
    ('D', "11=3|55=X|54=2|40=1|59=3|38=2"),
    ('G', "11=4|41=1|55=X|54=1|40=2|44=11|59=1|38=9"),
    ('D', "97=Y|11=3|55=X|54=2|40=1|59=3|38=2"),
    ('H', "11=4|37=1|55=X|54=1"),
    ('F', "11=5|41=4|55=X|54=1"),
    ('q', "11=6|530=1|55=X"),
    ('2', "7=1|16=0"),
];

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, edit::Edit)>| {
    let mut bodies = MESSAGES.map(|(_, fields)| fields.as_bytes().to_vec());
    let mut frames = b"8=FIX.4.4\x019=5\x0135=0\x0110=163\x01".repeat(2);
    for (index, edit) in edits {
        edit::apply_edit(&mut frames, edit.clone());
        edit::apply_edit(&mut bodies[usize::from(index) % MESSAGES.len()], edit);
    }
    ParsedInput::from_bytes(&frames);

    let mut world = World::start();
    for ((message_type, _), body) in MESSAGES.iter().zip(bodies) {
        let text = format!("{message_type} {}", String::from_utf8_lossy(&body));
        world.send_message(&text).settle();
    }
    world.kill_gateway(0);
    world.start_gateway(0).unwrap();
    world.settle();
});
