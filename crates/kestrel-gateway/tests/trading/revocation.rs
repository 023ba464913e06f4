//! A gateway that continues under the successor of its revoked key, and a drop copy that changes its key.

use kestrel_book::{MarketOperation, Operation, Side};
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::GatewayError;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::state_machine::Authority;

use crate::drop_copy::{COPY_CLIENT, COPY_HOST, enter_untagged_order, start_drop_copy};
use crate::failover::{TAKEOVER_DURATION, get_states, restore_copy_after};
use crate::recovery::BUY;
use crate::world::{ALPHA, BETA, CLIENT, World};

const SUCCESSOR: ClientId = ClientId(5);
const FIRM: Authority = Authority::Firm(ReplicaId(0));

/// Returns a world in which 60 of ALPHA's 100 have filled since its gateway stopped.
fn stop_before_a_fill() -> World {
    let mut world = World::start();
    world.send_message(&format!("D 11=a|{BUY}|38=100"));
    world.expect_message("150=0");
    world.stop_gateway(0);
    world.enter_other_order(Side::Sell, 60, 10);
    world.hosts[0].config.client = SUCCESSOR;
    world
}

#[test]
fn key_change_that_is_refused_at_a_limit_fails_and_can_be_repeated() {
    let mut world = stop_before_a_fill();
    let session = crate::world::get_session_id(ALPHA);
    world.get_cluster().refusal_counts.insert(session, 1);
    assert!(matches!(
        world.start_gateway(0),
        Err(GatewayError::Session { .. })
    ));

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=a|14=60");
    world.expect_message("150=4|11=a|14=60|151=0");
}

#[test]
fn successor_reports_the_last_fills_once_the_old_orders_are_canceled() {
    let mut world = stop_before_a_fill();
    world.get_cluster().revoke_client(CLIENT);
    assert!(matches!(
        world.start_gateway(0),
        Err(GatewayError::RevokedOrdersRest(CLIENT))
    ));

    world.administer(FIRM, &codec::encode(&Operation::CancelClientOrders));
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=a|14=60|97=");
    world.expect_message("150=4|11=a|14=60|151=0");
    world.send_message(&format!("D 11=b|{BUY}|38=3"));
    world.expect_message("150=0|11=b");
}

#[test]
fn successor_flags_the_fills_that_a_standby_of_the_revoked_key_has_reported() {
    let mut world = stop_before_a_fill();
    world.start_gateway(1).unwrap();
    assert!(world.try_log_on(ALPHA, 1, true));
    world.expect_message("150=F|14=60");
    world.kill_gateway(1);
    world.get_cluster().revoke_client(CLIENT);
    world.administer(FIRM, &codec::encode(&Operation::CancelClientOrders));

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, true);
    world.expect_message("150=F|14=60|97=Y");
    world.expect_message("150=4|14=60");
}

#[test]
fn older_copy_that_moves_twice_reports_the_orders_of_the_second_revoked_key() {
    let mut world = World::start();
    let image = world.hosts[0].disk.copy_image();
    let replace_key = |world: &mut World, new_client| {
        world.kill_gateway(0);
        let old_client = std::mem::replace(&mut world.hosts[0].config.client, new_client);
        world.get_cluster().revoke_client(old_client);
        world.start_gateway(0).unwrap();
    };
    replace_key(&mut world, SUCCESSOR);
    world.log_on(ALPHA, false);
    world.send_message(&format!("D 11=a|{BUY}|38=1"));
    world.expect_message("150=0");
    world.kill_gateway(0);
    world.enter_other_order(Side::Sell, 1, 10);
    world.hosts[0].disk.restore_image(image);
    world.start_gateway(0).unwrap();

    replace_key(&mut world, ClientId(6));
    world.log_on(ALPHA, true);
    world.expect_message("150=0|11=a|97=Y");
    world.expect_message("150=F|11=a");
}

#[test]
fn replaced_key_is_served_again_by_the_current_directory_and_not_by_an_older_copy() {
    let mut world = World::start();
    world.hosts[1]
        .disk
        .restore_image(world.hosts[0].disk.copy_image());
    let start_with_key = |world: &mut World, host_index: usize, client| {
        world.kill_gateway(host_index);
        world.hosts[host_index].config.client = client;
        world.start_gateway(host_index).unwrap();
        world.run_for(TAKEOVER_DURATION);
    };
    world.get_cluster().revoke_client(CLIENT);
    start_with_key(&mut world, 0, SUCCESSOR);
    start_with_key(&mut world, 0, ClientId(6));
    start_with_key(&mut world, 1, SUCCESSOR);
    assert_eq!(get_states(&world), ["active", "key_replaced"]);

    start_with_key(&mut world, 0, SUCCESSOR);
    assert_eq!(get_states(&world), ["active", "standby"]);
}

#[test]
fn successor_flags_a_fill_whose_reservation_was_lost_after_a_reset() {
    let mut world = World::start();
    world.send_message(&format!("D 11=a|{BUY}|38=1"));
    world.run_for(TAKEOVER_DURATION);
    world.expect_message("150=0");
    world.connect(ALPHA, 0, true);
    world.advance_clock();
    world.step_host(0).unwrap();
    restore_copy_after(&mut world, |world| {
        world.enter_other_order(Side::Sell, 1, 10);
        world.expect_message("150=F|97=");
        world.get_cluster().revoke_client(CLIENT);
        world.hosts[0].config.client = SUCCESSOR;
    });
    world.log_on(ALPHA, false);
    world.expect_message("150=F|97=Y");
}

#[test]
fn drop_copy_that_changes_its_key_sends_each_copy_once() {
    let mut world = World::start();
    world.hosts[COPY_HOST].config.sessions[BETA].unsent_reports_max = 2.try_into().unwrap();
    start_drop_copy(&mut world);
    world.disconnect(BETA);
    let operation = MarketOperation::SetDropCopy(true).encode();
    (world.get_cluster()).execute_operation((SUCCESSOR, SessionId(0)), FIRM, &operation);
    for id in 0..3 {
        enter_untagged_order(&mut world, id, 1);
    }
    world.stop_gateway(COPY_HOST);
    enter_untagged_order(&mut world, 3, 1);
    world.hosts[COPY_HOST].config.client = SUCCESSOR;
    world.start_gateway(COPY_HOST).unwrap();
    enter_untagged_order(&mut world, 4, 1);

    assert!(world.try_log_on(BETA, COPY_HOST, false));
    for id in 0..5 {
        world.expect_message_of(BETA, &format!("150=0|11={id}"));
    }
    assert_eq!(world.traders[BETA].inbox.front(), None);
}

fn revoke_and_cancel(world: &mut World) {
    world.get_cluster().revoke_client(CLIENT);
    world.administer(FIRM, &codec::encode(&Operation::CancelClientOrders));
}

pub fn set_drop_copy(world: &mut World, client: ClientId, is_enabled: bool) {
    let operation = MarketOperation::SetDropCopy(is_enabled).encode();
    (world.get_cluster()).execute_operation((client, SessionId(0)), FIRM, &operation);
}

#[test]
fn start_that_cannot_continue_the_sessions_cancels_no_order() {
    let changes: [fn(&mut World); 5] = [
        |world| {
            world.hosts[0]
                .config
                .sessions
                .iter_mut()
                .for_each(|session| session.comp_id += "2")
        },
        |world| {
            world.hosts[0]
                .config
                .sessions
                .iter_mut()
                .for_each(|session| session.drop_copy = true)
        },
        |world| {
            world.hosts[0]
                .config
                .sessions
                .iter_mut()
                .for_each(|session| session.id.0 += 10)
        },
        |world| set_drop_copy(world, SUCCESSOR, true),
        |world| world.get_cluster().revoke_client(SUCCESSOR),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut world = stop_before_a_fill();
        change(&mut world);
        assert!(world.start_gateway(0).is_err(), "change {index}");
        assert_eq!(world.get_cluster().get_order_count(), 1, "change {index}");
    }
}

#[test]
fn standby_that_starts_first_with_the_new_key_yields_to_the_moved_state() {
    for has_logon in [false, true] {
        let mut world = stop_before_a_fill();
        revoke_and_cancel(&mut world);
        world.hosts[1].config.client = SUCCESSOR;
        world.start_gateway(1).unwrap();
        world.run_for(TAKEOVER_DURATION);
        if has_logon {
            assert!(world.try_log_on(ALPHA, 1, true));
        }

        world.start_gateway(0).unwrap();
        world.run_for(TAKEOVER_DURATION);
        assert_eq!(get_states(&world), ["active", "standby"]);
        world.traders[ALPHA].inbox.clear();
        world.log_on(ALPHA, has_logon);
        world.expect_message("150=F|11=a|14=60");
        world.expect_message("150=4|11=a|14=60");
    }
}

#[test]
fn failover_after_a_key_change_rebuilds_the_unconfirmed_reports_of_the_old_key() {
    let mut world = stop_before_a_fill();
    world.start_gateway(0).unwrap();
    world.run_for(TAKEOVER_DURATION);
    world.get_cluster().revoke_client(CLIENT);
    world.hosts[1].config.client = SUCCESSOR;
    // The second takeover starts from the note of the first.
    for (active_host, standby_host) in [(0, 1), (1, 0)] {
        world.start_gateway(standby_host).unwrap();
        world.stop_gateway(active_host);
        world.run_for(TAKEOVER_DURATION);
    }

    world.log_on(ALPHA, true);
    world.expect_message("150=F|11=a|14=60|97=Y");
    world.expect_message("150=4|11=a|14=60|97=Y");
    world.expect_message("35=B");
}

#[test]
fn drop_copy_continues_within_the_batch_of_its_revocation() {
    let mut world = World::start();
    set_drop_copy(&mut world, SUCCESSOR, true);
    start_drop_copy(&mut world);
    world.stop_gateway(COPY_HOST);
    let start_index = world.get_cluster().get_events().len();
    enter_untagged_order(&mut world, 0, 1);
    world.get_cluster().revoke_client(COPY_CLIENT);
    enter_untagged_order(&mut world, 1, 1);
    let end_index = world.get_cluster().get_events().len();
    world.get_cluster().joined_events = start_index..end_index;

    world.hosts[COPY_HOST].config.client = SUCCESSOR;
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, false));
    world.expect_message_of(BETA, "150=0|11=0");
    world.expect_message_of(BETA, "150=0|11=1");
    assert_eq!(world.traders[BETA].inbox.front(), None);
}

#[test]
fn drop_copy_gets_news_for_a_time_in_which_its_key_had_no_copies() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    world.stop_gateway(COPY_HOST);
    world.get_cluster().revoke_client(COPY_CLIENT);
    enter_untagged_order(&mut world, 0, 1);
    set_drop_copy(&mut world, SUCCESSOR, true);

    world.hosts[COPY_HOST].config.client = SUCCESSOR;
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, false));
    world.expect_message_of(BETA, "35=B");
    set_drop_copy(&mut world, SUCCESSOR, false);
    world.expect_message_of(BETA, "35=B");
}

#[test]
fn stale_directory_that_moves_after_the_current_one_becomes_the_standby() {
    check_current_directory_serves([1, 0]);
}

/// Host 0 has the stale directory.
fn check_current_directory_serves(start_order: [usize; 2]) {
    let mut world = stop_before_a_fill();
    world.start_gateway(1).unwrap();
    assert!(world.try_log_on(ALPHA, 1, true));
    world.stop_gateway(1);
    revoke_and_cancel(&mut world);
    world.hosts[1].config.client = SUCCESSOR;
    for host_index in start_order {
        world.start_gateway(host_index).unwrap();
        world.run_for(TAKEOVER_DURATION);
    }
    assert_eq!(get_states(&world), ["standby", "active"]);
}

#[test]
fn drop_copy_whose_keys_overlap_gets_no_news_and_keeps_its_order_ids() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    enter_untagged_order(&mut world, 0, 2);
    world.expect_message_of(BETA, "150=0");
    world.enter_other_order(Side::Buy, 1, 10);
    world.expect_message_of(BETA, "150=F");
    world.traders[BETA].inbox.clear();
    world.stop_gateway(COPY_HOST);
    set_drop_copy(&mut world, SUCCESSOR, true);
    world.get_cluster().revoke_client(COPY_CLIENT);

    world.hosts[COPY_HOST].config.client = SUCCESSOR;
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, false));
    world.enter_other_order(Side::Buy, 1, 10);
    world.expect_message_of(BETA, "150=F|14=2|6=10.0000");
}

#[test]
fn drop_copy_that_has_logged_on_to_an_early_standby_gets_the_copies_before_it() {
    let mut world = World::start();
    set_drop_copy(&mut world, SUCCESSOR, true);
    start_drop_copy(&mut world);
    world.stop_gateway(COPY_HOST);
    world.get_cluster().revoke_client(COPY_CLIENT);
    enter_untagged_order(&mut world, 0, 1);
    world.hosts[COPY_HOST].config.client = SUCCESSOR;
    let config = world.hosts[COPY_HOST].config.clone();
    *world.add_host(SUCCESSOR, "UNUSED") = config;
    world.start_gateway(2).unwrap();
    assert!(world.try_log_on(BETA, 2, true));
    for expected in ["35=B", "150=0|11=0|97=Y", "35=B"] {
        world.expect_message_of(BETA, expected);
    }
    world.run_for(TAKEOVER_DURATION);

    world.start_gateway(COPY_HOST).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    world.expect_message_of(BETA, "150=0|11=0");
}

#[test]
fn rebuilt_drop_copy_forgets_the_orders_from_before_a_confirmed_gap() {
    let mut world = World::start();
    let empty_image = world.hosts[COPY_HOST].disk.copy_image();
    start_drop_copy(&mut world);
    enter_untagged_order(&mut world, 0, 1);
    set_drop_copy(&mut world, COPY_CLIENT, false);
    world.enter_other_order(Side::Buy, 1, 10);
    let order_id = world.get_cluster().get_history_length();
    enter_untagged_order(&mut world, 0, 1);
    set_drop_copy(&mut world, COPY_CLIENT, true);
    world.run_for(2 * TAKEOVER_DURATION);
    world.stop_gateway(COPY_HOST);
    world.hosts[COPY_HOST].disk.restore_image(empty_image);
    world.traders[BETA].inbox.clear();

    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    world.enter_other_order(Side::Buy, 1, 10);
    world.expect_message_of(BETA, &format!("150=F|37={order_id}"));
}

#[test]
fn stale_directory_that_moves_first_yields_to_the_current_one() {
    check_current_directory_serves([0, 1]);
}

/// Returns a world whose stopped drop copy gateway has one copy and no Logon. Host 2 is its stopped standby.
fn stop_drop_copy_without_logon() -> World {
    let mut world = World::start();
    set_drop_copy(&mut world, COPY_CLIENT, true);
    set_drop_copy(&mut world, SUCCESSOR, true);
    let config = &mut world.hosts[COPY_HOST].config;
    config.client = COPY_CLIENT;
    config.sessions.remove(ALPHA);
    config.sessions[0].drop_copy = true;
    world.start_gateway(COPY_HOST).unwrap();
    world.run_for(TAKEOVER_DURATION);
    enter_untagged_order(&mut world, 0, 1);
    world.stop_gateway(COPY_HOST);
    let config = world.hosts[COPY_HOST].config.clone();
    *world.add_host(COPY_CLIENT, "UNUSED") = config;
    world
}

fn start_standby_of_revoked_drop_copy(mut world: World) -> World {
    world.get_cluster().revoke_client(COPY_CLIENT);
    for host_index in [COPY_HOST, 2] {
        world.hosts[host_index].config.client = SUCCESSOR;
    }
    world.start_gateway(2).unwrap();
    world.run_for(TAKEOVER_DURATION);
    world
}

#[test]
fn drop_copy_without_a_logon_keeps_its_copies_beside_an_early_standby() {
    let mut world = start_standby_of_revoked_drop_copy(stop_drop_copy_without_logon());
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    world.expect_message_of(BETA, "150=0|11=0");
}

#[test]
fn drop_copy_that_loses_its_key_and_its_directory_gets_the_retained_copies_and_news() {
    let mut world = start_standby_of_revoked_drop_copy(stop_drop_copy_without_logon());
    assert!(world.try_log_on(BETA, 2, true));
    for expected in ["35=B", "150=0|11=0|97=Y", "35=B"] {
        world.expect_message_of(BETA, expected);
    }
    enter_untagged_order(&mut world, 1, 1);
    world.expect_message_of(BETA, "150=0|11=1|97=");
}

#[test]
fn drop_copy_on_a_new_directory_gets_news_however_the_previous_key_has_ended() {
    for ending in ["revoked", "disabled", "only stopped"] {
        let mut world = World::start();
        start_drop_copy(&mut world);
        world.stop_gateway(COPY_HOST);
        match ending {
            "revoked" => world.get_cluster().revoke_client(COPY_CLIENT),
            "disabled" => set_drop_copy(&mut world, COPY_CLIENT, false),
            _ => {}
        }
        enter_untagged_order(&mut world, 0, 1);
        set_drop_copy(&mut world, SUCCESSOR, true);
        enter_untagged_order(&mut world, 1, 1);

        world.hosts[COPY_HOST].disk.wipe();
        world.hosts[COPY_HOST].config.client = SUCCESSOR;
        world.start_gateway(COPY_HOST).unwrap();
        assert!(world.try_log_on(BETA, COPY_HOST, true));
        for expected in ["35=B", "150=0|11=1|97=Y", "35=B"] {
            world.expect_message_of(BETA, expected);
        }
    }
}

#[test]
fn stale_drop_copy_without_a_logon_becomes_the_standby() {
    let mut world = stop_drop_copy_without_logon();
    world.start_gateway(2).unwrap();
    world.run_for(TAKEOVER_DURATION);
    world.stop_gateway(2);
    let mut world = start_standby_of_revoked_drop_copy(world);
    world.start_gateway(COPY_HOST).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world)[COPY_HOST], "standby");
}
