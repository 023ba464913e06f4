//! Lost, old and damaged state, standbys, failed sessions, missed events and changes of key.

use std::time::Duration;

use kestrel_book::Side;
use kestrel_client::ClientId;
use kestrel_gateway::message::FixTime;
use kestrel_protocol::ids::SessionId;

use crate::cluster::Pace;
use crate::failover::TAKEOVER_DURATION;
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

pub const BUY: &str = "55=X|54=1|40=2|44=10";
/// The trader confirms its reports within this time, and the gateway stores that in the cluster.
pub const CONFIRMATION_DURATION: Duration = Duration::from_secs(8);
const NEW_CLIENT: ClientId = ClientId(1);

/// Returns a world in which `done` is filled, `rest` has 6 of 10 left, and ALPHA has confirmed all that.
pub fn start_with_orders() -> World {
    let mut world = World::start();
    world
        .send_message(&format!("D 11=done|{BUY}|38=3"))
        .expect_message("150=0");
    world
        .send_message(&format!("D 11=rest|1=ACCT|{BUY}|38=10"))
        .expect_message("150=0");
    world.enter_other_order(Side::Sell, 7, 10);
    world.expect_message("150=F|11=done|39=2");
    world.expect_message("150=F|11=rest|151=6");
    world.run_for(CONFIRMATION_DURATION);
    world
}

pub fn restart_gateway(world: &mut World) {
    world.kill_gateway(0);
    world.start_gateway(0).unwrap();
}

pub fn lose_directory(world: &mut World) {
    world.kill_gateway(0);
    world.hosts[0].disk.wipe();
    world.start_gateway(0).unwrap();
}

#[track_caller]
fn expect_reset_demand(world: &mut World, host_index: usize) {
    assert!(!world.try_log_on(ALPHA, host_index, false));
    let text = world.traders[ALPHA].logout_text.as_deref().unwrap();
    assert!(text.contains("141=Y"), "{text}");
}

#[test]
fn order_waits_for_no_sync_on_its_way_in() {
    for sync_journal in [false, true] {
        let mut world = World::new(0);
        world.hosts[0].config.sync_journal = sync_journal;
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        world.hosts[0].sync_percent = 0;
        world.send_message(&format!("D 11=X|{BUY}|38=1")).settle();
        assert_eq!(world.count_entries(), 1);

        if sync_journal {
            world.expect_silence();
            world.hosts[0].sync_percent = 100;
        }
        world.expect_message("150=0");
    }
}

#[test]
fn reports_of_a_busy_session_wait_for_no_sync_unless_so_configured() {
    for (sync_journal, expected_count) in [(false, 50), (true, 0)] {
        let mut world = World::new(0);
        world.hosts[0].config.sync_journal = sync_journal;
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        for index in 0..250 {
            world.send_message(&format!("D 11={index}|{BUY}|38=1"));
            if index == 199 {
                world.settle();
                world.traders[ALPHA].inbox.clear();
                world.hosts[0].sync_percent = 0;
            }
        }
        world.settle();
        assert_eq!(world.traders[ALPHA].inbox.len(), expected_count);
    }
}

#[test]
fn refusal_waits_until_a_power_loss_cannot_undo_it() {
    let mut world = World::start();
    (0..200).for_each(|index| _ = world.send_message(&format!("D 11={index}|{BUY}|38=1")));
    world.settle();
    world.traders[ALPHA].inbox.clear();

    world.hosts[0].sync_percent = 0;
    world
        .send_message("F 11=Y|41=unknown|55=X|54=1")
        .expect_silence();
    world.hosts[0].sync_percent = 100;
    world.expect_message("35=9");
}

#[test]
fn stopped_gateway_continues_its_numbers_and_a_killed_one_skips_the_reserved_ones() {
    for (is_killed, expected) in [(false, "97="), (true, "97=Y")] {
        let mut world = start_with_orders();
        match is_killed {
            true => world.kill_gateway(0),
            false => world.stop_gateway(0),
        }
        world.enter_other_order(Side::Sell, 1, 10);
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        world.expect_message(&format!("150=F|14=5|43=|{expected}"));
        world.expect_silence();
        assert_eq!(world.traders[ALPHA].gap_count, usize::from(is_killed));
    }
}

#[test]
fn stop_logs_out_and_leaves_an_exact_state() {
    let mut world = World::start();
    (0..200).for_each(|index| _ = world.send_message(&format!("D 11={index}|{BUY}|38=1")));
    world.settle();
    world.traders[ALPHA].inbox.clear();
    world.stop_gateway(0);
    assert_eq!(
        world.traders[ALPHA].logout_text.as_deref(),
        Some("stopping")
    );

    world.hosts[0].disk.lose_power();
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    assert_eq!(world.traders[ALPHA].gap_count, 0);
    world.log_on(ALPHA, true);
    world.expect_silence();
}

#[test]
fn lost_directory_requires_a_reset_and_keeps_the_open_orders() {
    let mut world = start_with_orders();
    lose_directory(&mut world);
    expect_reset_demand(&mut world, 0);
    world.log_on(ALPHA, true);
    world.expect_silence();

    world
        .send_message("H 11=rest|54=1")
        .expect_message("150=I|39=1|1=ACCT|38=10|14=4|151=6|6=10.0000");
    world
        .send_message(&format!("D 11=done|{BUY}|38=3"))
        .expect_message("150=8|103=6|39=2");
    world
        .send_message("F 11=cancel|41=rest|55=X|54=1")
        .expect_message("150=4|41=rest|14=4");
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn lost_directory_repeats_unconfirmed_reports_identically() {
    let mut world = start_with_orders();
    world.enter_other_order(Side::Sell, 1, 10);
    let original = world.expect_message("150=F|14=5|97=");
    world.kill_gateway(0);
    world.enter_other_order(Side::Sell, 2, 10);
    lose_directory(&mut world);

    world.log_on(ALPHA, true);
    let repetition = world.expect_message("150=F|14=5|97=Y");
    let get_body =
        |text: &str| text[text.find("|37=").unwrap()..text.rfind("|10=").unwrap()].to_owned();
    assert_eq!(get_body(&repetition.0), get_body(&original.0));
    world.expect_message("150=F|14=7|97=Y");
    world
        .send_message(&format!("D 11=new|{BUY}|38=1"))
        .expect_message("150=0|97=");
}

#[test]
fn resend_that_is_not_provably_new_is_refused() {
    let mut world = start_with_orders();
    let old_time = FixTime(world.traders[ALPHA].now);
    world.advance_clock();
    world.kill_gateway(0);
    // No event of `done` is left, and none that the trader lacks is gone.
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;
    lose_directory(&mut world);
    world.log_on(ALPHA, true);

    for flags in ["97=Y".to_owned(), format!("43=Y|122={old_time}")] {
        world
            .send_message(&format!("D {flags}|11=done|{BUY}|38=3"))
            .expect_message("35=j|380=0|379=done");
    }
    let new_time = FixTime(world.traders[ALPHA].now);
    world
        .send_message(&format!("D 43=Y|122={new_time}|11=new|{BUY}|38=3"))
        .expect_message("150=0|11=new");
    assert_eq!(world.count_entries(), 3);
}

#[test]
fn lost_directory_and_another_key_execute_no_retransmission() {
    let mut world = start_with_orders();
    world.hosts[0].config.client = NEW_CLIENT;
    lose_directory(&mut world);
    world.advance_clock();

    world.traders[ALPHA].last_received = 0;
    assert!(!world.try_log_on(ALPHA, 0, false));

    // The revocation frees the session, whose earlier MsgSeqNums the gateway must not request.
    world.get_cluster().revoke_client(CLIENT);
    world.run_for(TAKEOVER_DURATION);
    assert!(!world.try_log_on(ALPHA, 0, false));
    world.log_on(ALPHA, true);
    world.expect_message("35=B|148=Execution reports may be missing");
    for (name, quantity) in [("done", 3), ("rest", 10)] {
        world.send_message(&format!("D 97=Y|11={name}|{BUY}|38={quantity}"));
        world.expect_message(&format!("35=j|379={name}|380=0"));
    }
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn old_backup_and_damaged_log_count_as_lost() {
    let restore_backup = |world: &mut World| {
        let image = world.hosts[0].disk.copy_image();
        world
            .send_message(&format!("D 11=later|{BUY}|38=1"))
            .expect_message("150=0");
        world.run_for(CONFIRMATION_DURATION);
        world.kill_gateway(0);
        world.hosts[0].disk.restore_image(image);
    };
    let damage_log = |world: &mut World| {
        world.kill_gateway(0);
        for (path, _) in world.hosts[0].disk.read_files() {
            _ = world.hosts[0].disk.flip_bit(&path, 100);
        }
    };

    for break_state in [&restore_backup as &dyn Fn(&mut World), &damage_log] {
        let mut world = start_with_orders();
        break_state(&mut world);
        let entry_count = world.count_entries();
        world.start_gateway(0).unwrap();
        expect_reset_demand(&mut world, 0);
        world.log_on(ALPHA, true);
        world
            .send_message("H 11=rest|54=1")
            .expect_message("150=I|151=6");
        assert_eq!(world.count_entries(), entry_count);
    }
}

#[test]
fn standby_waits_while_the_holder_runs_and_through_an_outage() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    world.run_for(Duration::from_secs(20));
    assert!(!world.try_log_on(BETA, 1, true));

    world.get_cluster().pace.execution_percent = 0;
    world.run_for(Duration::from_secs(20));
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.run_for(Duration::from_secs(10));
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("150=0");
    assert_eq!(world.traders[ALPHA].logout_text, None);
}

#[test]
fn paused_gateway_trades_no_more_after_a_takeover() {
    let mut world = start_with_orders();
    world.start_gateway(1).unwrap();
    for _ in 0..500 {
        world.advance_clock();
        world.step_host(1).unwrap();
    }

    world.send_message(&format!("D 11=stale|{BUY}|38=1"));
    world.expect_silence();
    assert_eq!(world.count_entries(), 2);
    assert!(
        world.traders[ALPHA]
            .logout_text
            .as_ref()
            .unwrap()
            .contains("taken over")
    );

    expect_reset_demand(&mut world, 1);
    assert!(world.try_log_on(ALPHA, 1, true));
    world
        .send_message("F 11=X|41=rest|55=X|54=1")
        .expect_message("150=4|14=4");

    // The first gateway is now the standby.
    world.kill_gateway(1);
    world.run_for(Duration::from_secs(10));
    world.log_on(ALPHA, true);
    world.expect_message("150=4|11=X|97=Y");
}

#[test]
fn copy_of_a_running_gateway_is_a_standby() {
    let mut world = start_with_orders();
    world.hosts[1]
        .disk
        .restore_image(world.hosts[0].disk.copy_image());
    world.run_for(Duration::from_secs(3));
    world.start_gateway(1).unwrap();
    world.run_for(Duration::from_secs(10));
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("150=0");
}

#[test]
fn session_that_another_program_opens_is_reopened() {
    let mut world = start_with_orders();
    world
        .get_cluster()
        .take_session(CLIENT, get_session_id(ALPHA));
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("150=0|11=X");
    assert_eq!(world.count_entries(), 3);
}

#[test]
fn order_that_the_cluster_refuses_at_a_limit_is_rejected_and_not_sent_again() {
    let mut world = start_with_orders();
    world
        .get_cluster()
        .refusal_counts
        .insert(get_session_id(ALPHA), 1);
    let order = format!("D 11=X|{BUY}|38=1");
    world
        .send_message(&order)
        .expect_message("35=j|379=X|380=4");
    assert_eq!(world.count_entries(), 2);

    world.send_message(&order).expect_message("150=0|11=X");
    assert_eq!(world.count_entries(), 3);
}

#[test]
fn refused_control_operations_are_sent_again() {
    const CONTROL_SESSION: SessionId = SessionId(3_999_999_000);
    for refusal_count in 1..6 {
        let mut world = World::new(0);
        world
            .get_cluster()
            .refusal_counts
            .insert(CONTROL_SESSION, refusal_count);
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        world
            .send_message(&format!("D 11=X|{BUY}|38=1"))
            .expect_message("150=0");
        assert_eq!(world.get_cluster().refusal_counts[&CONTROL_SESSION], 0);
    }
}

#[test]
fn session_that_cannot_open_stops_no_other() {
    let mut world = World::new(0);
    world
        .get_cluster()
        .refused_sessions
        .insert(get_session_id(BETA));
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("150=0");

    world.get_cluster().refused_sessions.clear();
    world.log_on(BETA, false);
}

#[test]
fn removed_session_gets_its_fills_when_it_is_back() {
    for loses_directory in [false, true] {
        let mut world = start_with_orders();
        let session = world.hosts[0].config.sessions.remove(ALPHA);
        if loses_directory {
            lose_directory(&mut world);
        } else {
            restart_gateway(&mut world);
        }
        world.log_on(BETA, true);
        world.enter_other_order(Side::Sell, 5, 10);
        world.traders[BETA].send_message("D 11=b|55=Y|54=1|40=2|44=1|38=1");
        world.expect_message_of(BETA, "150=0");

        world.hosts[0].config.sessions.push(session);
        restart_gateway(&mut world);
        world.log_on(ALPHA, loses_directory);
        world.expect_message("150=F|11=rest|32=5|151=1");
        world.expect_silence();
        world.log_on(BETA, false);
        assert_eq!(world.traders[BETA].inbox.front(), None);
    }
}

#[test]
fn reload_removes_and_adds_a_session_and_disturbs_no_other() {
    for loses_directory in [false, true] {
        let mut world = start_with_orders();
        let session = world.hosts[0].config.sessions.remove(ALPHA);
        world.reload_sessions(0);
        world.settle();
        let text = world.traders[ALPHA].logout_text.clone().unwrap();
        assert!(text.contains("removed"), "{text}");
        assert!(!world.try_log_on(ALPHA, 0, false));
        if loses_directory {
            lose_directory(&mut world);
            world.log_on(BETA, true);
        }

        world.traders[BETA].send_message("D 11=b|55=X|54=2|40=2|44=10|38=5");
        world.expect_message_of(BETA, "150=0");
        world.expect_message_of(BETA, "150=F");
        world.hosts[0].config.sessions.push(session);
        world.reload_sessions(0);
        world.traders[BETA].send_message("D 11=c|55=Y|54=2|40=2|44=10|38=5");
        world.log_on(ALPHA, loses_directory);
        world.expect_message("150=F|11=rest|32=5|151=1");
        world.expect_silence();
        world.expect_message_of(BETA, "150=0|11=c");
        assert_eq!(world.traders[BETA].inbox.front(), None);
    }
}

#[test]
fn reset_repeats_the_reports_that_the_trader_has_not_confirmed() {
    let mut world = start_with_orders();
    world.enter_other_order(Side::Sell, 1, 10);
    let original = world.expect_message("150=F|14=5");
    world.log_on(ALPHA, true);
    world.expect_message(&format!(
        "150=F|97=Y|17={}",
        original.get_value(17).unwrap()
    ));

    // A Logout confirms them too.
    world.traders[ALPHA].send_logout();
    world.settle();
    world.log_on(ALPHA, true);
    world.expect_silence();
}

#[test]
fn step_back_of_all_clocks_changes_no_sequence_number_and_loses_no_report() {
    const DAY_MICROSECONDS: u64 = 86_400_000_000;
    let mut world = World::start();
    world.get_cluster().now.wall.0 += DAY_MICROSECONDS;
    world.advance_clock();
    world.send_message(&format!("D 11=X|{BUY}|38=10"));
    let entry = world.expect_message("150=0|34=2");

    world.get_cluster().now.wall.0 -= DAY_MICROSECONDS;
    world.enter_other_order(Side::Sell, 1, 10);
    let fill = world.expect_message("150=F|34=3");
    assert!(fill.get_value(60) < entry.get_value(60));

    world.disconnect(ALPHA);
    world.stop_gateway(0);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world
        .send_message(&format!("D 11=Y|{BUY}|38=10"))
        .expect_message("150=0|34=5|97=");

    world.get_cluster().now.wall.0 -= DAY_MICROSECONDS;
    world.kill_gateway(0);
    world.enter_other_order(Side::Sell, 1, 10);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=X|14=2|97=Y");
    world
        .send_message(&format!("D 11=Z|{BUY}|38=10"))
        .expect_message("150=0|97=");
    assert_eq!(world.traders[ALPHA].gap_count, 1);
}

#[test]
fn missed_events_are_announced_and_nothing_executes_twice() {
    let mut world = start_with_orders();
    world
        .send_message("D 11=other|55=Y|54=1|40=2|44=1|38=1")
        .expect_message("150=0");
    world.get_cluster().pace = Pace {
        result_percent: 0,
        event_percent: 0,
        ..Pace::IMMEDIATE
    };
    world
        .send_message(&format!("D 11=unknown|{BUY}|38=1"))
        .expect_silence();
    world.kill_gateway(0);
    world.enter_other_order(Side::Sell, 7, 10);
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;
    world.get_cluster().pace = Pace::IMMEDIATE;

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("35=B");
    world.expect_message("35=j|379=unknown");
    world.expect_message("150=3|39=3|11=rest|151=0");
    world.expect_message("150=I|39=0|11=other");
    world.expect_silence();
    assert_eq!(world.count_entries(), 4);
}

#[test]
fn replacement_key_reports_the_old_orders_and_keeps_the_session() {
    let mut world = start_with_orders();
    world.kill_gateway(0);
    world.enter_other_order(Side::Sell, 1, 10);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();

    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=rest|14=5");
    world.expect_message("150=4|11=rest|14=5");
    world
        .send_message(&format!("D 11=done|{BUY}|38=3"))
        .expect_message("150=8|103=6");
    world
        .send_message(&format!("D 11=X|{BUY}|38=3"))
        .expect_message("150=0");
    assert_eq!(world.get_cluster().get_order_count(), 1);

    // The first key has a lease of an earlier term, which must not discard the state.
    world.hosts[0].config.client = CLIENT;
    restart_gateway(&mut world);
    world.run_for(Duration::from_secs(10));
    world.log_on(ALPHA, false);
    world.expect_message("150=4|11=X");
}

#[test]
fn names_that_imitate_a_frame_survive_restarts() {
    let mut world = World::start();
    let name = format!("KSTLFRAM{}", "\u{2}".repeat(56));
    world
        .send_message(&format!("D 11={name}|{BUY}|38=3"))
        .expect_message("150=0");
    for _ in 0..3 {
        restart_gateway(&mut world);
        world.log_on(ALPHA, false);
        world
            .send_message(&format!("H 11={name}|54=1"))
            .expect_message("150=I|39=0");
    }
}

#[test]
fn disk_use_stays_bounded() {
    let mut world = start_with_orders();
    let mut measure_disk = || {
        world.run_for(Duration::from_secs(300));
        world.hosts[0].disk.get_used_bytes()
    };
    let early_bytes = measure_disk();
    let late_bytes = (0..3).map(|_| measure_disk()).max().unwrap();
    assert!(
        late_bytes < early_bytes * 3 / 2,
        "{early_bytes} and {late_bytes}"
    );

    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world
        .send_message("H 11=done|54=1")
        .expect_message("150=I|39=2");
}
