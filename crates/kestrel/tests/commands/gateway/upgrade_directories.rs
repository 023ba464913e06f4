//! Upgrades clusters with two gateway directories. The scripts in `upgrade-samples` show what they hold.

use std::fs;

use super::socket_trader::SocketTrader;
use super::{COMP_IDS, start_gateway, write_private_file, write_sessions};
use crate::fixture::{Fixture, Process, assert_contains, wait_until};
use crate::upgrade_samples::extract_sample;

const ALPHA_DIRECTORY: &str = "state_directory = 'alpha-state'";
const BETA_DIRECTORY: &str = "state_directory = 'beta-state'";

fn start_sample(name: &str) -> Fixture {
    let fixture = Fixture::create_empty();
    extract_sample(name, fixture.get_root());
    fixture.start()
}

fn start_sessions(fixture: &Fixture, settings: &str, comp_ids: &[&str]) -> (Process, u16) {
    let port = write_sessions(fixture, "gateway.toml", settings, comp_ids);
    (start_gateway(fixture, "gateway", port), port)
}

/// Expects the sequence numbers, the unreported fills, and the order with its priority of the sample `shared-key`.
fn assert_session_is_whole(fixture: &Fixture, port: u16, comp_id: &'static str) {
    let mut trader = SocketTrader::log_on(port, comp_id, 4);
    trader.expect_message("35=A|34=4");
    assert_order_is_whole(fixture, trader, comp_id);
}

fn assert_order_is_whole(fixture: &Fixture, mut trader: SocketTrader, comp_id: &str) {
    trader.expect_message("150=F|11=rest|14=1");
    trader.expect_message("150=F|11=rest|14=3");
    fixture.run(&format!("order buy {comp_id} 4 --price 5 --client 1"));
    trader.expect_message(&format!("150=F|11=rest|1={comp_id}|14=7|151=3"));
    trader
        .send_message(&format!("F 11=end|41=rest|55={comp_id}|54=2"))
        .expect_message("150=4|14=7|6=5.0000");
}

#[test]
fn gateways_that_shared_a_key_are_merged_once_both_directories_are_present() {
    let fixture = start_sample("shared-key");
    let [path, hidden_path] =
        ["beta-state", "clients/beta-state"].map(|name| fixture.get_path(name));
    fs::rename(&path, &hidden_path).unwrap();
    write_sessions(&fixture, "gateway.toml", ALPHA_DIRECTORY, &COMP_IDS);
    fixture.expect_failure("gateway", "session 2 has been used");

    fs::rename(&hidden_path, &path).unwrap();
    let (_gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &COMP_IDS);
    for comp_id in COMP_IDS {
        assert_session_is_whole(&fixture, port, comp_id);
    }
}

#[test]
fn second_gateway_of_a_key_is_refused_and_can_be_merged_later() {
    let fixture = start_sample("shared-key");
    let (gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &["ALPHA"]);
    assert_session_is_whole(&fixture, port, "ALPHA");
    write_sessions(&fixture, "gateway.toml", BETA_DIRECTORY, &["BETA"]);
    fixture.expect_failure("gateway", "its own client");

    drop(gateway);
    let (_gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &COMP_IDS);
    assert_session_is_whole(&fixture, port, "BETA");
}

#[test]
fn second_gateway_of_a_key_takes_its_orders_to_its_own_client() {
    let fixture = start_sample("shared-key");
    let (_alpha_gateway, alpha_port) = start_sessions(&fixture, ALPHA_DIRECTORY, &["ALPHA"]);
    assert_session_is_whole(&fixture, alpha_port, "ALPHA");

    // Client 1 is of another firm.
    write_sessions(
        &fixture,
        "gateway.toml",
        &format!("client = 1\n{BETA_DIRECTORY}"),
        &["BETA"],
    );
    fixture.expect_failure("gateway", "cannot move an order");
    let settings = format!("client = 7\n{BETA_DIRECTORY}");
    let (_beta_gateway, beta_port) = start_sessions(&fixture, &settings, &["BETA"]);
    assert_session_is_whole(&fixture, beta_port, "BETA");

    let mut trader = SocketTrader::log_on(alpha_port, "ALPHA", 6);
    trader.expect_message("35=A");
    trader
        .send_message("H 11=end|54=2")
        .expect_message("150=I|39=4");
}

/// Returns the gateway of ALPHA with `settings`, once it has recovered the session.
fn start_active_gateway(fixture: &Fixture, settings: &str) -> (Process, u16) {
    _ = fs::remove_file(fixture.get_path("gateway.log"));
    let gateway = start_sessions(fixture, settings, &["ALPHA"]);
    wait_until("the gateway has recovered the session", || {
        fixture
            .read_file("gateway.log")
            .contains("opened a cluster session")
    });
    gateway
}

#[test]
fn standby_that_starts_before_the_conversion_yields_to_it() {
    let fixture = start_sample("shared-key");
    let _standby = start_active_gateway(&fixture, "");
    let (_gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 4);
    // The gateway skips the MsgSeqNums that the standby has reserved.
    trader.expect_message("35=A|34=20001");
    assert_order_is_whole(&fixture, trader, "ALPHA");
}

#[test]
fn conversion_keeps_its_orders_and_those_of_a_standby_that_has_served_the_trader() {
    let fixture = start_sample("shared-key");
    let (_standby, port) = start_active_gateway(&fixture, "");
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader
        .send_message("D 11=new|55=NEW|54=1|38=1|40=2|44=1")
        .expect_message("150=0");
    drop(trader);
    fixture.run("order sell NEW 1 --price 1 --client 1");

    let (_gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    for expected in [
        "35=A|34=1",
        "150=F|11=rest|14=1",
        "150=F|11=rest|14=3",
        "150=0|11=new|97=Y",
        "150=F|11=new|97=Y",
    ] {
        trader.expect_message(expected);
    }
    trader
        .send_message("D 97=Y|11=new|55=NEW|54=1|38=1|40=2|44=1")
        .expect_message("150=I|11=new|39=2");
    trader
        .send_message("F 11=end|41=rest|55=ALPHA|54=2")
        .expect_message("150=4|14=3");
}

#[test]
fn backup_of_a_converted_directory_is_refused() {
    for starts_standby_first in [false, true] {
        let fixture = start_sample("shared-key");
        fs::create_dir_all(fixture.get_path("backups/alpha")).unwrap();
        for entry in fs::read_dir(fixture.get_path("alpha-state")).unwrap() {
            let entry = entry.unwrap();
            let path = fixture.get_path("backups/alpha").join(entry.file_name());
            fs::copy(entry.path(), path).unwrap();
        }
        if starts_standby_first {
            let (_standby, port) = start_active_gateway(&fixture, "");
            SocketTrader::log_on(port, "ALPHA", 1).expect_message("35=A");
        }
        drop(start_active_gateway(&fixture, ALPHA_DIRECTORY));

        let settings = "state_directory = 'backups/alpha'";
        write_sessions(&fixture, "gateway.toml", settings, &["ALPHA"]);
        fixture.expect_failure("gateway", "has served session 1");
    }
}

#[test]
fn takeover_after_a_conversion_announces_the_unreported_fills() {
    let fixture = start_sample("shared-key");
    drop(start_active_gateway(&fixture, ALPHA_DIRECTORY));
    let (_standby, port) = start_active_gateway(&fixture, "takeover_seconds = 3");
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader.send_message("H 11=rest|54=2").expect_message("35=B");
}

#[test]
fn successor_converts_the_state_of_a_revoked_key() {
    let fixture = start_sample("shared-key");
    fixture.run("firm revoke 0 --successor 7 --firm 0");
    let settings = format!("client = 7\n{ALPHA_DIRECTORY}");
    let (_gateway, port) = start_sessions(&fixture, &settings, &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 4);
    for expected in [
        "35=A",
        "150=F|11=rest|14=1",
        "150=F|11=rest|14=3",
        "150=4|11=rest|14=3",
    ] {
        trader.expect_message(expected);
    }
}

#[test]
fn transfer_that_has_moved_some_orders_continues_and_reports_their_fills() {
    let fixture = start_sample("shared-key");
    fixture.run("firm set-limits 7 --open-orders-max 1 --firm 0");
    let settings = format!("client = 7\n{ALPHA_DIRECTORY}");
    write_sessions(&fixture, "gateway.toml", &settings, &COMP_IDS);
    fixture.expect_failure("gateway", "cannot move an order of session 2");
    write_sessions(&fixture, "gateway.toml", ALPHA_DIRECTORY, &COMP_IDS);
    fixture.expect_failure("gateway", "may have moved to client 7");

    fixture.run("order buy ALPHA 4 --price 5 --client 1");
    fixture.run("firm set-limits 7 --open-orders-max 10 --firm 0");
    let (_gateway, port) = start_sessions(&fixture, &settings, &COMP_IDS);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 4);
    for expected in [
        "35=A|34=4",
        "150=F|14=1",
        "150=F|14=3",
        "150=F|11=rest|14=7",
    ] {
        trader.expect_message(expected);
    }
    assert_session_is_whole(&fixture, port, "BETA");
}

#[test]
fn gateway_with_other_sessions_and_another_key_converts_nothing() {
    let fixture = start_sample("shared-key");
    let settings = format!("client = 7\n{ALPHA_DIRECTORY}");
    write_sessions(&fixture, "gateway.toml", &settings, &["BETA"]);
    fixture.expect_failure("gateway", "has none of the configured sessions");
}

#[test]
fn converted_state_with_untagged_orders_takes_the_lease_back_from_its_standby() {
    let fixture = start_sample("shared-key");
    fixture.run("firm set-quotas 0 tag_bytes=1 --firm 0");
    drop(start_active_gateway(&fixture, ALPHA_DIRECTORY));
    let _standby = start_active_gateway(&fixture, "takeover_seconds = 3");
    fixture.run("firm set-quotas 0 tag_bytes=unlimited --firm 0");

    let (_gateway, port) = start_sessions(&fixture, ALPHA_DIRECTORY, &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    for expected in ["35=A", "150=F|14=1", "150=F|14=3", "35=B", "150=I|11=rest"] {
        trader.expect_message(expected);
    }
    fixture.run("order buy ALPHA 4 --price 5 --client 1");
    trader.expect_message("150=F|11=rest|14=7");
}

#[test]
fn other_desk_with_the_same_id_cancels_no_order_of_a_released_directory() {
    for (sample_name, expected) in [
        ("gateway-0.2.0", "has not recorded its traders"),
        ("gateway-0.3.0", "has none of the configured sessions"),
    ] {
        let fixture = start_sample(sample_name);
        fixture.run("firm drop-copy 7 --off --firm 0");
        write_sessions(&fixture, "gateway.toml", "client = 7", &["ALPHA"]);
        let config = fixture.read_file("gateway.toml").replace("ALPHA", "OTHER");
        write_private_file(&fixture, "gateway.toml", &config);
        fixture.expect_failure("gateway", expected);
        assert_contains(&fixture.run("firm orders --firm 0"), "REST");
    }
}

#[test]
fn key_is_replaced_at_the_upgrade_if_a_claim_or_a_revocation_shows_the_same_desk() {
    for (sample_name, is_revoked) in [
        ("gateway-0.2.0", true),
        ("gateway-0.3.0", true),
        ("gateway-0.3.0", false),
    ] {
        let fixture = start_sample(sample_name);
        fixture.run("firm drop-copy 7 --off --firm 0");
        if is_revoked {
            fixture.run("firm revoke 0 --successor 7 --firm 0");
        }
        let (_gateway, port) = start_sessions(&fixture, "client = 7", &["ALPHA"]);
        let mut trader = SocketTrader::log_on(port, "ALPHA", 6);
        for expected in ["35=A", "150=F|14=1", "150=F|14=3", "150=4|11=rest"] {
            trader.expect_message(expected);
        }
    }
}

#[test]
fn other_key_enters_no_resend_of_a_gateway_that_has_not_been_upgraded() {
    let fixture = start_sample("gateway-0.2.0");
    fixture.run("firm drop-copy 7 --off --firm 0");
    let settings = "client = 7\nstate_directory = 'other-state'";
    let (_gateway, port) = start_sessions(&fixture, settings, &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader
        .send_message("D 97=Y|11=done|55=DONE|54=1|38=1|40=2|44=1|59=1")
        .expect_message("35=j|379=done|380=0");
}

#[test]
fn directories_of_state_version_3_open_whole() {
    assert_directories_open_whole("gateway-0.2.0", [21, 22, 23], [6, 3]);
}

#[test]
fn directories_of_state_version_4_open_whole() {
    // That release reserved MsgSeqNums, which a kill skips.
    assert_directories_open_whole("gateway-0.3.0", [28, 29, 30], [20_001, 40_001]);
}

/// `positions` are those of the sample's first order, of its replace and of the second order.
/// `logon_numbers` are the next MsgSeqNums of the trading and the drop copy gateway.
fn assert_directories_open_whole(sample_name: &str, positions: [u64; 3], logon_numbers: [u64; 2]) {
    let [rest_id, replace_position, done_id] = positions;
    let fixture = start_sample(sample_name);
    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 6);
    trader.expect_message(&format!("35=A|34={}", logon_numbers[0]));
    trader.expect_message(&format!("150=F|11=rest|17={rest_id}-F1"));
    trader.expect_message(&format!("150=F|11=rest|17={rest_id}-F3"));
    trader
        .send_message("2 7=3|16=3")
        .expect_message(&format!("34=3|43=Y|17={replace_position}-A|41=first"));
    // After the sample's day, a finished order answers only to its OrderID.
    trader
        .send_message(&format!("H 11=undo|37={done_id}|54=1"))
        .expect_message(&format!("150=I|37={done_id}|39=4"));
    let cancellation = &format!("150=4|11=end|41=rest|37={rest_id}|1=ACCT|14=3|6=7.0000");
    trader
        .send_message("F 11=end|41=rest|55=REST|54=2")
        .expect_message(cancellation);

    let settings = "client = 7\nstate_directory = 'copy-state'";
    let port = write_sessions(&fixture, "gateway.toml", settings, &["BETA"]);
    let config = fixture.read_file("gateway.toml") + "drop_copy = true";
    write_private_file(&fixture, "gateway.toml", &config);
    let _copy_gateway = start_gateway(&fixture, "gateway", port);
    let mut reader = SocketTrader::log_on(port, "BETA", 3);
    reader.expect_message(&format!("35=A|34={}", logon_numbers[1]));
    for expected in [
        "150=0|11=first",
        "150=5|11=rest",
        "150=0|11=done",
        "150=4|11=undo",
        "150=F|11=rest|14=1",
        "150=F|11=rest|1=ACCT|14=3|6=7.0000",
        cancellation,
    ] {
        reader.expect_message(expected);
    }
}

#[test]
fn day_order_that_an_earlier_release_has_left_pending_does_not_enter_on_a_later_day() {
    let fixture = start_sample("pending-orders");
    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 5);
    trader.expect_message("35=A");

    // An expiry has no event, so the stream can bring the other order's report before its result.
    let mut reports = [trader.read_answer(), trader.read_answer()];
    reports.sort_by_key(|report| report.contains("|11=open|"));
    for (report, expected) in reports.iter().zip(["150=8|11=day|103=4", "150=0|11=open"]) {
        for field in expected.split('|') {
            assert_contains(report, &format!("|{field}|"));
        }
    }
}

#[test]
fn order_that_an_earlier_release_has_left_pending_does_not_enter_without_its_session() {
    let fixture = start_sample("pending-orders");
    let (mut gateway, port) = start_sessions(&fixture, "", &["BETA"]);
    SocketTrader::log_on(port, "BETA", 1).expect_message("35=A");
    wait_until("both sessions are recovered", || {
        let log = fixture.read_file("gateway.log");
        log.matches("opened a cluster session").count() >= 2
    });
    gateway.send_signal(libc::SIGTERM);
    gateway.0.wait().unwrap();

    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 5);
    for expected in ["35=A", "150=8|11=day", "150=8|11=open|103=0"] {
        trader.expect_message(expected);
    }
}

#[test]
fn id_that_gets_another_trader_at_the_upgrade_keeps_its_reports_for_the_first() {
    let fixture = start_sample("gateway-0.3.0");
    assert_contains(
        &log_on_other_trader(&fixture, 6),
        "may not serve the session",
    );

    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 6);
    trader.expect_message("35=A");
    trader.expect_message("150=F|11=rest|14=1");
}

#[test]
#[should_panic(expected = "known issue: another trader is served")]
fn known_issue_directory_of_state_version_3_serves_whichever_trader_has_the_id() {
    let log = log_on_other_trader(&start_sample("gateway-0.2.0"), 6);
    assert!(
        !log.contains("accepted a logon"),
        "known issue: another trader is served"
    );
}

#[test]
fn trader_that_had_another_id_gets_no_reports_of_a_directory_of_state_version_4() {
    let fixture = start_sample("gateway-0.3.0");
    let port = write_sessions(&fixture, "gateway.toml", "", &["BETA"]);
    let config = fixture.read_file("gateway.toml").replace("BETA", "OTHER");
    write_private_file(&fixture, "gateway.toml", &config);
    let gateway = start_gateway(&fixture, "gateway", port);
    SocketTrader::log_on(port, "OTHER", 1).expect_message("35=A");
    drop(gateway);
    fs::remove_file(fixture.get_path("gateway.log")).unwrap();

    assert_contains(
        &log_on_other_trader(&fixture, 1),
        "may not serve the session",
    );

    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 6);
    trader.expect_message("35=A");
    trader.expect_message("150=F|11=rest|14=1");
}

#[test]
fn new_gateway_comp_id_at_the_upgrade_keeps_the_traders_and_their_orders() {
    let fixture = start_sample("gateway-0.3.0");
    let (_gateway, port) = start_sessions(&fixture, "comp_id = 'VENUE'", &["ALPHA"]);
    let mut trader = SocketTrader::connect(port, "ALPHA", 6);
    trader.target_comp_id = "VENUE";
    trader.send_message("A 98=0|108=0|554=secret");
    for expected in ["35=A", "150=F|14=1", "150=F|14=3"] {
        trader.expect_message(expected);
    }
    trader
        .send_message("F 11=end|41=rest|55=REST|54=2")
        .expect_message("150=4");
}

#[test]
#[should_panic(expected = "known issue: the unchanged trader is refused")]
fn known_issue_gateway_comp_id_that_was_not_the_default_cannot_change_at_the_upgrade() {
    let fixture = start_sample("named-gateway");
    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let _trader = SocketTrader::log_on(port, "ALPHA", 3);
    assert!(
        !wait_for_logon_result(&fixture).contains("may not serve the session"),
        "known issue: the unchanged trader is refused"
    );
}

#[test]
fn trader_that_is_refused_for_a_new_gateway_comp_id_loses_nothing() {
    let fixture = start_sample("named-gateway");
    let (gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let _refused = SocketTrader::log_on(port, "ALPHA", 3);
    wait_for_logon_result(&fixture);
    drop(gateway);

    drop(start_active_gateway(&fixture, "comp_id = 'DESK'"));
    let (_gateway, port) = start_sessions(&fixture, "", &["ALPHA"]);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 3);
    trader.expect_message("35=A");
    trader
        .send_message("H 11=rest|54=2")
        .expect_message("150=I|39=0");
}

/// Gives ALPHA's id to another trader, who sends a Logon. Returns the log of the gateway, which has ended.
fn log_on_other_trader(fixture: &Fixture, logon_number: u64) -> String {
    let port = write_sessions(fixture, "gateway.toml", "", &["ALPHA"]);
    let config = fixture.read_file("gateway.toml").replace("ALPHA", "OTHER");
    write_private_file(fixture, "gateway.toml", &config);
    let _gateway = start_gateway(fixture, "gateway", port);
    let _other = SocketTrader::log_on(port, "OTHER", logon_number);
    wait_for_logon_result(fixture)
}

/// Returns the gateway's log once it has an accepted or a refused Logon.
fn wait_for_logon_result(fixture: &Fixture) -> String {
    wait_until("the Logon is handled", || {
        fixture.read_file("gateway.log").contains("ed a logon")
    });
    fixture.read_file("gateway.log")
}
