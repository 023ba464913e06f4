//! `kestrel watch`.

use serde_json::Value;

use crate::fixture::{Fixture, wait_until};

fn parse_lines(output: &str) -> Vec<Value> {
    output
        .lines()
        .filter(|line| line.starts_with('{'))
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn watch_resumes_filters_and_shows_only_own_executions() {
    let mut fixture = Fixture::create_cluster(4).start();
    for symbol in ["FIRST", "SECOND"] {
        fixture.run(&format!("order sell {symbol} 10 --price 5 --client 0"));
        fixture.run(&format!("order buy {symbol} 4 --price 5 --client 1"));
    }
    // Restarted replicas compute the same events again.
    (2..4).for_each(|id| fixture.stop_replica(id));
    (2..4).for_each(|id| fixture.start_replica(id));
    for (client, liquidity) in [(0, "maker"), (1, "taker")] {
        let lines = parse_lines(&fixture.run(&format!(
            "watch executions --client {client} --from-start --count 2"
        )));
        let roles: Vec<_> = lines
            .iter()
            .map(|line| line["kind"]["execution"]["liquidity"].as_str())
            .collect();
        assert_eq!(roles, [Some(liquidity); 2], "{lines:?}");
    }
    let trades = parse_lines(&fixture.run("watch trades --from-start --count 2"));
    let cursor = trades[0]["cursor"].as_str().unwrap();
    assert_eq!(
        parse_lines(&fixture.run(&format!("watch trades --after {cursor} --count 1"))),
        trades[1..]
    );
    assert_eq!(
        parse_lines(&fixture.run("watch trades --from-start --symbol SECOND --count 1")),
        trades[1..]
    );
    let depth = parse_lines(&fixture.run("watch depth --from-start --symbol FIRST --count 2"));
    let quantities: Vec<_> = depth
        .iter()
        .map(|line| line["kind"]["depth"]["level"]["quantity"].as_u64())
        .collect();
    assert_eq!(quantities, [Some(10), Some(6)], "{depth:?}");

    // A running subscriber gets the next event, and none of the earlier ones of other clients.
    let _watch = fixture.spawn("watch executions --client 2 --from-start", "watch.log");
    fixture.run("order buy FIRST 1 --price 5 --client 2");
    wait_until("the execution is printed", || {
        fixture.read_file("watch.log").ends_with("}\n")
    });
    let lines = parse_lines(&fixture.read_file("watch.log"));
    assert!(
        lines.len() == 1 && lines[0]["kind"]["execution"]["quantity"] == 1,
        "{lines:?}"
    );
}
