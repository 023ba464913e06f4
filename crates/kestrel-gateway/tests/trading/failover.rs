//! Two gateways, or two ages of one directory: pauses, recent copies, replaced keys and hung disks.

use std::time::Duration;

use kestrel_book::{Operation, OperationResult, Side};
use kestrel_client::ClientId;
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::cluster::Pace;
use crate::recovery::{BUY, lose_directory, restart_gateway, start_with_orders};
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

pub const NEW_CLIENT: ClientId = ClientId(1);
/// A standby has taken over after this time.
pub const TAKEOVER_DURATION: Duration = Duration::from_secs(10);

pub fn get_states(world: &World) -> [&'static str; 2] {
    [0, 1].map(|index| world.hosts[index].get_state().map_or("stopped", Into::into))
}

/// Runs `action`, and then restarts the gateway from a copy of its directory that precedes `action`.
pub fn restore_copy_after(world: &mut World, action: impl FnOnce(&mut World)) {
    let image = world.hosts[0].disk.copy_image();
    action(world);
    world.kill_gateway(0);
    world.hosts[0].disk.restore_image(image);
    world.start_gateway(0).unwrap();
}

#[test]
fn resumed_gateway_reports_nothing_that_follows_the_takeover() {
    let mut world = start_with_orders();
    // A busy session's reports wait for no sync.
    for index in 0..200 {
        world.send_message(&format!("D 11={index}|55=Y|54=1|40=2|44=1|38=1"));
    }
    world.settle();
    world.traders[ALPHA].inbox.clear();
    world.start_gateway(1).unwrap();
    for _ in 0..500 {
        world.advance_clock();
        world.step_host(1).unwrap();
    }
    assert_eq!(get_states(&world)[1], "active");

    // The host's monotonic clock has stood still, and the stream arrives before the refusal of a renewal.
    world.enter_other_order(Side::Sell, 1, 10);
    world.get_cluster().pace.execution_percent = 0;
    world.get_cluster().now.monotonic -= TAKEOVER_DURATION;
    world.kill_gateway(1);
    world.expect_silence();
}

#[test]
fn deposed_gateway_without_a_quorum_answers_no_logon_of_the_standbys_sequence() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.connect(ALPHA, 1, true);
    for step_index in 0..500 {
        world.advance_clock();
        world.step_host(1).unwrap();
        if step_index > 450 {
            world.send_message("H 11=rest|54=1");
        }
    }
    assert!(world.traders[ALPHA].is_logged_on);

    world.get_cluster().pace.execution_percent = 0;
    assert!(!world.try_log_on(ALPHA, 0, false));
}

#[test]
fn copy_of_any_age_reuses_no_number_and_flags_the_repeated_fills() {
    for age_ms in (0..4000).step_by(400) {
        let mut world = start_with_orders();
        restore_copy_after(&mut world, |world| {
            for _ in 0..3 {
                world.enter_other_order(Side::Sell, 1, 10);
            }
            world.run_for(Duration::from_millis(100 + age_ms));
            assert_eq!(world.traders[ALPHA].inbox.drain(..).count(), 3);
        });
        world.enter_other_order(Side::Sell, 1, 10);

        if !world.try_log_on(ALPHA, 0, false) {
            world.log_on(ALPHA, true);
        }
        for quantity in 5..=8 {
            world.expect_message(&format!("150=F|14={quantity}|97=Y"));
        }
        world.enter_other_order(Side::Sell, 1, 10);
        world.expect_message("150=F|14=9|97=");
    }
}

#[test]
fn copy_from_before_a_reset_continues_the_new_sequence() {
    let mut world = start_with_orders();
    restore_copy_after(&mut world, |world| {
        world.connect(ALPHA, 0, true);
        world.run_for(Duration::from_millis(100));
        world.send_message(&format!("D 11=X|{BUY}|38=1"));
        world.run_for(Duration::from_millis(100));
    });
    world.log_on(ALPHA, false);
    world.expect_message("150=0|11=X|97=");
    world.expect_message("150=0|11=X|97=Y");
    assert_eq!(world.count_entries(), 3);
}

#[test]
fn copy_from_before_a_refusal_does_not_enter_its_retransmission() {
    let mut world = start_with_orders();
    restore_copy_after(&mut world, |world| {
        let session = get_session_id(ALPHA);
        world.get_cluster().refusal_counts.insert(session, 1);
        world.send_message(&format!("D 11=X|{BUY}|38=1"));
        world.expect_message("35=j|379=X|380=4");
    });
    world.log_on(ALPHA, false);
    world.expect_message("35=j|379=X");
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn copy_from_before_a_suspension_does_not_enter_the_retransmission_of_a_refused_order() {
    let mut world = start_with_orders();
    restore_copy_after(&mut world, |world| {
        world.get_cluster().suspended_clients.insert(CLIENT);
        world.send_message(&format!("D 11=X|{BUY}|38=1"));
        world.expect_message("35=j|379=X|380=4");
        world.get_cluster().reinstate_clients();
    });
    world.log_on(ALPHA, false);
    world.expect_message("35=j|379=X");
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn copy_that_has_run_in_a_suspension_enters_no_refused_order_under_the_next_key() {
    let mut world = World::start();
    restore_copy_after(&mut world, |world| {
        world.get_cluster().suspended_clients.insert(CLIENT);
        world.send_message(&format!("D 11=X|{BUY}|38=1"));
        world.expect_message("35=j|379=X|380=4");
    });
    world.settle();
    world.get_cluster().revoke_client(CLIENT);
    world.hosts[0].config.client = NEW_CLIENT;
    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world.expect_message("35=j|379=X");
    assert_eq!(world.count_entries(), 0);
}

#[test]
fn copy_from_before_a_suspension_reuses_no_number_of_its_logouts() {
    let mut world = World::start();
    world.stop_gateway(0);
    restore_copy_after(&mut world, |world| {
        world.get_cluster().suspended_clients.insert(CLIENT);
        world.start_gateway(0).unwrap();
        assert!(!world.try_log_on(ALPHA, 0, false));
        world.get_cluster().reinstate_clients();
    });
    world.log_on(ALPHA, false);
}

#[test]
fn refusal_in_an_outage_waits_until_the_cluster_has_it() {
    let mut world = World::start();
    let session = get_session_id(ALPHA);
    world.get_cluster().take_session(CLIENT, session);
    world.get_cluster().refused_sessions.insert(session);
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    world.expect_message("35=j|379=X|380=4");

    world.get_cluster().pace.execution_percent = 0;
    world.send_message(&format!("D 11=Y|{BUY}|38=1"));
    world.run_for(TAKEOVER_DURATION);
    world.expect_silence();
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("35=j|379=Y|380=4");
}

#[test]
fn connection_is_closed_when_its_held_output_exceeds_the_limit() {
    let mut world = World::start();
    world.hosts[0].sync_percent = 0;
    world.send_message("H 11=X|54=1");
    // The Heartbeats, of 15 kB each, wait behind the status report.
    let request = format!("1 112={}", "x".repeat(15_000));
    for _ in 0..100 {
        (0..100).for_each(|_| _ = world.send_message(&request));
        world.step_host(0).unwrap();
    }
    world.run_for(Duration::from_secs(3));
    assert_eq!(get_states(&world)[0], "active");
    assert!(!world.traders[ALPHA].is_connected);
}

#[test]
fn restarted_gateway_answers_no_logon_before_it_has_read_the_cluster() {
    let mut world = start_with_orders();
    restore_copy_after(&mut world, |world| {
        world.enter_other_order(Side::Sell, 1, 10);
        world.expect_message("150=F");
        world.get_cluster().pace.execution_percent = 0;
    });
    assert!(!world.try_log_on(ALPHA, 0, false));
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.settle();
    world.expect_message("150=F|97=Y");
}

#[test]
fn standby_of_a_replaced_key_does_not_take_over() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.stop_gateway(0);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["active", "key_replaced"]);
    assert!(!world.try_log_on(BETA, 1, true));

    // The new key's events lack the cancellation of `rest`, which ALPHA has not received.
    world.hosts[1].config.client = NEW_CLIENT;
    world.kill_gateway(1);
    world.start_gateway(1).unwrap();
    world.kill_gateway(0);
    world.run_for(TAKEOVER_DURATION);
    assert!(world.try_log_on(ALPHA, 1, true));
    world.expect_message("35=B|148=Execution reports may be missing");
    world.send_message("H 11=rest|54=1");
    world.expect_message("35=j|380=0");
}

#[test]
fn key_is_not_replaced_after_its_standby_has_taken_over() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.stop_gateway(0);
    world.run_for(TAKEOVER_DURATION);

    world.hosts[0].config.client = NEW_CLIENT;
    let error = world.start_gateway(0).unwrap_err().to_string();
    assert!(error.contains("replace the key in that gateway"), "{error}");
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["stopped", "active"]);
}

#[test]
fn key_change_at_any_step_of_a_takeover_loses_no_fill() {
    for (step_count, is_revoked) in (0..12).flat_map(|count| [(count, false), (count, true)]) {
        let mut world = start_with_orders();
        lose_directory(&mut world);
        world.enter_other_order(Side::Sell, 1, 10);
        let is_second_term =
            |(_, _, result): &_| matches!(result, OperationResult::Lease(lease) if lease.term == 2);
        while !world.get_cluster().executions.iter().any(is_second_term) {
            world.run_for(Duration::from_millis(20));
        }
        world.run_for(Duration::from_millis(20 * step_count));
        world.kill_gateway(0);
        if is_revoked {
            world.get_cluster().revoke_client(CLIENT);
            let cancel = codec::encode(&Operation::CancelClientOrders);
            world.administer(Authority::Firm(Default::default()), &cancel);
        }

        world.hosts[0].config.client = NEW_CLIENT;
        if let Err(error) = world.start_gateway(0) {
            assert!(!is_revoked && error.to_string().contains("take over first"));
            assert!(step_count < 11, "the takeover has finished");
            continue;
        }
        world.log_on(ALPHA, true);
        let reports = &world.traders[ALPHA].inbox;
        let has_fill = reports.iter().any(|report| report.0.contains("-F5|"));
        assert!(has_fill, "step_count {step_count}, is_revoked {is_revoked}");
    }
}

#[test]
fn copy_from_before_a_key_change_gets_the_fills_of_both_keys() {
    let mut world = start_with_orders();
    restore_copy_after(&mut world, |world| {
        world.hosts[0].config.client = NEW_CLIENT;
        restart_gateway(world);
        world.log_on(ALPHA, false);
        world.expect_message("150=4|11=rest");
        world.send_message(&format!("D 11=X|{BUY}|38=3"));
        world.expect_message("150=0");
    });
    world.enter_other_order(Side::Sell, 1, 10);
    world.log_on(ALPHA, true);
    for expected in ["150=4|11=rest|97=Y", "150=0|11=X|97=Y", "150=F|11=X"] {
        world.expect_message(expected);
    }
}

#[test]
fn gateway_with_a_hung_sync_logs_out_and_leaves_the_lease_to_its_standby() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.hosts[0].sync_percent = 0;
    world.run_for(Duration::from_secs(7));
    assert_eq!(get_states(&world), ["disk_stalled", "standby"]);
    let text = world.traders[ALPHA].logout_text.clone().unwrap();
    assert!(text.contains("disk"), "{text}");
    assert!(!world.try_log_on(BETA, 0, false));

    world.enter_other_order(Side::Sell, 1, 10);
    world.run_for(TAKEOVER_DURATION);
    assert!(world.try_log_on(ALPHA, 1, true));
    world.expect_message("150=F|14=5");
    world.hosts[0].sync_percent = 100;
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["standby", "active"]);
}

#[test]
fn gateway_without_a_standby_continues_when_its_sync_returns() {
    let mut world = start_with_orders();
    world.hosts[0].sync_percent = 0;
    // The answer waits for the sync, and the Logout waits behind it.
    world.send_message("H 11=rest|54=1");
    world.run_for(TAKEOVER_DURATION);
    assert!(!world.traders[ALPHA].is_connected);

    world.hosts[0].sync_percent = 100;
    world.settle();
    world.log_on(ALPHA, false);
    world.expect_message("150=I|11=rest");
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    world.expect_message("150=0|97=");
}

/// Returns a world whose active gateway has stopped cleanly, one read of the standby ago.
fn stop_with_standby() -> World {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.run_for(Duration::from_secs(3));
    world.stop_gateway(0);
    world.enter_other_order(Side::Sell, 1, 10);
    world.run_for(Duration::from_millis(600));
    world
}

#[test]
fn standby_takes_over_at_the_first_logon_after_a_clean_stop() {
    let mut world = stop_with_standby();
    world.connect(ALPHA, 1, true);
    world.run_for(Duration::from_secs(1));
    assert_eq!(get_states(&world), ["stopped", "active"]);
    world.expect_message("150=F|14=5");

    world.start_gateway(0).unwrap();
    assert!(!world.try_log_on(BETA, 0, true));
    assert_eq!(get_states(&world), ["standby", "active"]);
}

#[test]
fn standby_accepts_a_logon_that_precedes_its_next_read_of_the_released_lease() {
    for delay_ms in (0..500).step_by(100) {
        let mut world = start_with_orders();
        world.start_gateway(1).unwrap();
        world.run_for(Duration::from_millis(3000 + delay_ms));
        world.stop_gateway(0);
        assert!(world.try_log_on(ALPHA, 1, true), "delay_ms {delay_ms}");
    }
}

#[test]
fn logons_at_a_standby_do_not_shorten_the_takeover_timeout() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.run_for(Duration::from_secs(3));
    world.kill_gateway(0);
    for _ in 0..35 {
        world.connect(ALPHA, 1, true);
        world.run_for(Duration::from_millis(100));
    }
    world.start_gateway(0).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["active", "standby"]);
}

#[test]
fn restart_keeps_its_sequences_if_no_trader_has_gone_to_the_standby() {
    let mut world = stop_with_standby();
    assert_eq!(get_states(&world), ["stopped", "lease_released"]);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=F|14=5");
    assert!(!world.try_log_on(BETA, 1, true));
    assert_eq!(get_states(&world), ["active", "standby"]);
}
