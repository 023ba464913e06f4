//! The gateway with stock QuickFIX, which validates every message against the FIX 4.4 dictionary.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use super::{start_cluster, start_gateway, write_sessions};
use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, join_output, wait_until};
use crate::quickfix_data::get_quickfix_path;

static TRADER_PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("quickfix_trader");
    let output = Command::new("g++")
        .args([
            "-std=c++14",
            "-w",
            "tests/commands/quickfix_trader.cpp",
            "-lquickfix",
            "-pthread",
            "-o",
        ])
        .arg(&path)
        .output()
        .expect("g++ is installed");
    assert!(output.status.success(), "{}", join_output(&output));
    path
});

/// Returns whether `line` is a TradingSessionStatus or a SecurityStatus that has passed validation.
fn is_notice(line: &str) -> bool {
    line.starts_with("8=") && (line.contains("|35=h|") || line.contains("|35=f|"))
}

struct Trader {
    process: Process,
    lines: Receiver<String>,
}

impl Trader {
    /// Starts or resumes the session `name`, and waits for its logon.
    fn log_on(fixture: &Fixture, port: u16, name: &str, settings: &str) -> Self {
        let dictionary = get_quickfix_path("FIX44.xml").display().to_string();
        let settings = format!(
            "[DEFAULT]\nConnectionType=initiator\nReconnectInterval=1\nHeartBtInt=30\nStartTime=00:00:00\n\
             EndTime=00:00:00\nFileStorePath=store\nSocketConnectHost=127.0.0.1\nSocketConnectPort={port}\n\
             DataDictionary={dictionary}\n{settings}\n[SESSION]\nBeginString=FIX.4.4\nSenderCompID={name}\nTargetCompID=KESTREL\n"
        );
        fs::write(fixture.get_path(name), settings).unwrap();
        let mut command = Command::new(&*TRADER_PROGRAM);
        command
            .arg(name)
            .current_dir(fixture.get_root())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut process = Process(command.spawn().unwrap());
        let ((sender, lines), output) = (
            mpsc::channel(),
            BufReader::new(process.0.stdout.take().unwrap()),
        );
        std::thread::spawn(move || {
            output
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        let trader = Self { process, lines };
        assert_eq!(trader.wait_for_line(""), "logon");
        trader
    }

    /// Skips the lines that do not begin with `prefix`.
    fn wait_for_line(&self, prefix: &str) -> String {
        let mut lines = std::iter::from_fn(|| self.lines.recv_timeout(TIMEOUT).ok());
        lines
            .find(|line| line.starts_with(prefix))
            .expect("the line arrives")
    }

    fn log_out(mut self) {
        assert!(self.process.0.wait().unwrap().success());
    }

    fn send_message(&mut self, command: &str) -> &mut Self {
        writeln!(self.process.0.stdin.as_ref().unwrap(), "{command}").unwrap();
        self
    }

    /// Returns the next application message, which must have each of the `expected` fields.
    #[track_caller]
    fn expect_message(&self, expected: &str) -> String {
        let mut lines = std::iter::from_fn(|| self.lines.recv_timeout(TIMEOUT).ok());
        let message = lines
            .find(|line| line != "logon" && !is_notice(line))
            .expect("a message arrives");
        assert!(!message.starts_with("invalid"), "{message}");
        expected
            .split('|')
            .for_each(|field| assert_contains(&message, &format!("|{field}|")));
        message
    }
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn quickfix_client_trades_and_receives_offline_fills() {
    let (fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    let [mut alpha, mut beta] =
        ["ALPHA", "BETA"].map(|name| Trader::log_on(&fixture, port, name, ""));
    alpha
        .send_message("D 11=a1|1=ACCT|55=KES|54=2|40=2|44=100.5|38=10")
        .expect_message("150=0|39=0|11=a1|151=10|1=ACCT");
    beta.send_message("D 11=b1|55=KES|54=1|40=2|44=101|38=4")
        .expect_message("150=0|11=b1");
    beta.expect_message("150=F|39=2|32=4|31=100.5000|14=4|151=0|6=100.5000|851=2");
    // The replace may overtake the passive fill inside the gateway. Tag 38 includes that fill.
    alpha
        .send_message("G 11=a2|41=a1|55=KES|54=2|40=2|44=102|38=7")
        .expect_message("150=F|39=1|11=a1|151=6|851=1");
    alpha.expect_message("150=5|39=1|11=a2|41=a1|38=7|14=4|151=3|44=102.0000");
    alpha
        .send_message("G 11=a3|41=a2|55=KES|54=2|40=2|44=102|38=10000000000000000000")
        .expect_message("35=9|434=2|39=1|11=a3|41=a2");
    alpha
        .send_message("H 11=a1|55=KES|54=2|790=q")
        .expect_message("150=I|39=1|11=a2|151=3|790=q");
    alpha
        .send_message("H 11=none|54=2")
        .expect_message("150=I|39=8|103=5");
    alpha
        .send_message("F 11=a4|41=none|55=KES|54=2")
        .expect_message("35=9|434=1|102=1");
    alpha
        .send_message("D 11=a2|55=KES|54=2|40=2|44=1|38=1")
        .expect_message("150=8|103=6|39=1");
    alpha
        .send_message("D 11=a5|55=KES|54=2|40=2|44=1.00001|38=1")
        .expect_message("150=8|39=8");
    alpha
        .send_message("D 11=a6|55=KES|54=2|40=2|44=1|38=1|110=1")
        .expect_message("150=8|103=11");
    alpha.send_message("E 66=list").expect_message("35=j|380=3");
    beta.send_message("D 11=b2|55=KES|54=1|40=2|44=102|38=1|18=6")
        .expect_message("150=8|39=8|11=b2");
    beta.send_message("D 11=b3|55=KES|54=1|40=2|44=102|38=9|59=4")
        .expect_message("150=0|11=b3");
    beta.expect_message("150=4|39=4|14=0|151=0");

    alpha.log_out();
    beta.send_message("D 11=b4|55=KES|54=1|40=1|38=1")
        .expect_message("150=0|11=b4");
    beta.expect_message("150=F|39=2");
    drop(gateway);
    fixture.run("order buy KES 5 --price 102 --client 1");
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut alpha = Trader::log_on(&fixture, port, "ALPHA", "ResetOnLogon=Y");
    alpha.expect_message("150=F|39=1|11=a2|32=1|14=5|6=100.8000");
    alpha.expect_message("150=F|39=2|11=a2|32=2|14=7|151=0|6=101.14285714");
    alpha
        .send_message("F 11=a7|41=a2|55=KES|54=2")
        .expect_message("35=9|39=2|102=0");
    alpha
        .send_message("D 11=a8|55=KES|54=2|40=2|44=102|38=8|59=3")
        .expect_message("150=0");
    alpha.expect_message("150=F|39=1|32=3");
    alpha.expect_message("150=4|39=4|14=3|151=0");
    alpha
        .send_message("D 11=a9|55=KES|54=1|40=2|44=9|38=8")
        .send_message("F 11=a10|41=a9|55=KES|54=1");
    alpha.expect_message("150=0|11=a9");
    alpha.expect_message("150=4|39=4|11=a10|41=a9");
    alpha
        .send_message("q 11=a11|530=3")
        .expect_message("35=r|531=0");
    fixture.expect_failure("gateway", "another gateway is using it");
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn killed_gateway_neither_loses_nor_doubles_an_order() {
    const ORDER_COUNT: usize = 3000;
    let (mut fixture, port) = start_cluster();
    let mut gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = Trader::log_on(&fixture, port, "ALPHA", "");
    let mut report_count = 0;
    for index in 0..ORDER_COUNT {
        trader.send_message(&format!(
            "D 11=o{index}|55=KES|54=1|40=2|44=10|38={}",
            index + 1
        ));
        // Each kill comes right after a report, with later orders at every stage.
        while index % 500 == 499 && report_count < index - 400 {
            trader.expect_message(&format!("150=0|11=o{report_count}"));
            report_count += 1;
        }
        if index % 500 == 499 {
            drop(gateway);
            gateway = start_gateway(&fixture, "gateway", port);
        }
    }
    (report_count..ORDER_COUNT)
        .for_each(|index| drop(trader.expect_message(&format!("150=0|11=o{index}"))));
    let total_quantity = ORDER_COUNT * (ORDER_COUNT + 1) / 2;
    assert_contains(
        &fixture.run("book KES --client 1"),
        &format!(" {total_quantity} "),
    );

    // The reports may all be from the previous process. Only a gateway that has recovered answers a new request.
    trader
        .send_message("H 11=o0|54=1")
        .expect_message("150=I|39=0");

    // Without a quorum, a request stays pending and is not rejected, also across a restart.
    (2..4).for_each(|id| fixture.stop_replica(id));
    trader
        .send_message("q 11=all|530=7")
        .send_message("D 11=late|55=KES|54=1|40=2|44=10|38=1");
    trader
        .send_message("H 11=late|54=1")
        .expect_message("150=I|39=A");
    drop(gateway);
    let _gateway = start_gateway(&fixture, "gateway", port);
    // The directory could be an old copy, so even the Logon waits until the cluster has given the next MsgSeqNum.
    let mut lines = std::iter::from_fn(|| trader.lines.recv_timeout(Duration::from_secs(4)).ok());
    assert_eq!(lines.find(|line| !is_notice(line)), None);
    (2..4).for_each(|id| fixture.start_replica(id));
    let messages: Vec<_> = (0..ORDER_COUNT + 2)
        .map(|_| trader.expect_message("49=KESTREL"))
        .collect();
    let count_messages = |field: &str| {
        messages
            .iter()
            .filter(|message| message.contains(field))
            .count()
    };
    assert_eq!(
        [&format!("|533={ORDER_COUNT}|"), "|150=0|", "|150=4|"].map(count_messages),
        [1, 1, ORDER_COUNT]
    );
    let names: BTreeSet<_> = messages
        .iter()
        .filter_map(|message| message.split('|').find(|field| field.starts_with("11=")))
        .collect();
    assert_eq!(names.len(), messages.len());
    trader
        .send_message("F 11=last|41=late|55=KES|54=1")
        .expect_message("150=4|11=last");
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn unread_reports_cancel_the_orders_of_an_offline_trader() {
    let (fixture, port) = start_cluster();
    let config = fixture.read_file("gateway.toml").replacen(
        "password",
        "unsent_reports_max = 2\npassword",
        1,
    );
    fs::write(fixture.get_path("gateway.toml"), config).unwrap();
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = Trader::log_on(&fixture, port, "ALPHA", "");
    trader
        .send_message("D 11=a|55=KES|54=2|40=2|44=5|38=10")
        .expect_message("150=0");
    trader.log_out();
    (0..2).for_each(|_| drop(fixture.run("order buy KES 1 --price 5 --client 1")));
    wait_until("the order is canceled", || {
        fixture
            .run("book KES --client 1")
            .contains("No resting orders")
    });
    let mut trader = Trader::log_on(&fixture, port, "ALPHA", "");
    for expected in ["150=F|14=1", "150=F|14=2"] {
        trader.expect_message(expected);
    }
    let messages = [(); 2]
        .map(|()| trader.expect_message("49=KESTREL"))
        .concat();
    ["|533=1|", "|11=UNREAD-REPORTS-", "|150=4|"]
        .iter()
        .for_each(|field| assert_contains(&messages, field));
    trader
        .send_message("D 11=b|55=KES|54=2|40=2|44=5|38=10")
        .expect_message("150=0|11=b");
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn lost_directory_executes_no_order_twice() {
    let (fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = Trader::log_on(&fixture, port, "ALPHA", "");
    fixture.run("order sell KES 1000 --price 10 --client 1");
    for index in 0..3 {
        trader.send_message(&format!("D 11=o{index}|55=KES|54=1|40=2|44=10|38=100"));
        trader.expect_message("150=0");
        trader.expect_message("150=F|39=2");
    }
    trader
        .send_message("D 11=rest|1=ACCT|55=KES|54=1|40=2|44=9|38=50")
        .expect_message("150=0");
    fixture.run("order sell KES 20 --price 9 --client 1");
    let fill = trader.expect_message("150=F|14=20");

    // The engine keeps reconnecting, and would answer a ResendRequest with all its orders.
    drop(gateway);
    fs::remove_dir_all(fixture.get_path("gateway-state")).unwrap();
    fixture.run("order sell KES 5 --price 9 --client 1");
    let _gateway = start_gateway(&fixture, "gateway", port);
    assert_contains(&trader.wait_for_line("logout"), "141=Y");
    drop(trader);

    let mut trader = Trader::log_on(&fixture, port, "ALPHA", "ResetOnLogon=Y");
    let execution_id = fill
        .split('|')
        .find(|field| field.starts_with("17="))
        .unwrap();
    let mut repetitions = std::iter::repeat_with(|| trader.expect_message("97=Y"));
    assert_contains(
        &repetitions
            .find(|report| report.contains("|14=20|"))
            .unwrap(),
        execution_id,
    );
    trader.expect_message("150=F|97=Y|11=rest|1=ACCT|14=25");
    trader
        .send_message("D 97=Y|11=o0|55=KES|54=1|40=2|44=10|38=100")
        .expect_message("150=I|39=2");
    trader
        .send_message("D 97=Y|11=o9|55=KES|54=1|40=2|44=10|38=100")
        .expect_message("35=j|379=o9");
    trader
        .send_message("F 11=end|41=rest|55=KES|54=1")
        .expect_message("150=4|14=25|1=ACCT");
    assert_eq!(
        fixture.read_json("book KES --client 1")["asks"][0]["quantity"],
        700
    );
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn reads_standby_and_foreign_orders_stop_no_trader() {
    let (fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    let [mut alpha, mut beta] =
        ["ALPHA", "BETA"].map(|name| Trader::log_on(&fixture, port, name, ""));
    alpha
        .send_message("D 11=a1|1=ACCT|55=KES|54=1|40=2|44=9|38=5")
        .expect_message("150=0");

    let listed = &fixture.read_json("order list --session 1")[0];
    assert_eq!(
        (&listed["cl_ord_id"], &listed["account"]),
        (&"a1".into(), &"ACCT".into())
    );
    assert_contains(
        &fixture.run(&format!(
            "order get {} --session 1",
            listed["client_order_id"]
        )),
        "a1",
    );
    fixture.run("book KES --session 1");
    let standby_port = write_sessions(
        &fixture,
        "standby.toml",
        "state_directory = 'standby'",
        &["ALPHA", "BETA"],
    );
    let _standby = start_gateway(&fixture, "gateway --config standby.toml", standby_port);
    std::thread::sleep(Duration::from_secs(8));
    alpha
        .send_message("D 11=a2|55=KES|54=1|40=2|44=9|38=5")
        .expect_message("150=0");
    assert!(
        !fixture
            .read_file("gateway.log")
            .contains("a cluster session failed")
    );

    // An order by hand does open the session.
    fixture.run("order buy OTHER 1 --price 1 --session 1");
    alpha.send_message("D 11=a3|55=KES|54=1|40=2|44=9|38=5");
    beta.send_message("D 11=b1|55=KES|54=1|40=2|44=9|38=5")
        .expect_message("150=0");
    alpha.expect_message("150=0|11=a3");

    alpha.log_out();
    drop(gateway);
    let mut alpha = Trader::log_on(&fixture, standby_port, "ALPHA", "ResetOnLogon=Y");
    alpha.send_message("F 11=a4|41=a1|55=KES|54=1");
    let mut reports = std::iter::repeat_with(|| alpha.expect_message("35=8"));
    assert_contains(
        &reports.find(|report| !report.contains("|97=Y|")).unwrap(),
        "|39=4|40=2|41=a1|",
    );
    assert_eq!(
        fixture.read_json("book KES --client 1")["bids"][0]["quantity"],
        15
    );
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn removed_session_gets_its_fill_when_it_is_back() {
    let (fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    let mut alpha = Trader::log_on(&fixture, port, "ALPHA", "");
    alpha
        .send_message("D 11=a|55=KES|54=2|40=2|44=5|38=50")
        .expect_message("150=0");
    alpha.log_out();
    drop(gateway);

    let beta_port = write_sessions(&fixture, "beta.toml", "", &["BETA"]);
    let gateway = start_gateway(&fixture, "gateway --config beta.toml", beta_port);
    let mut beta = Trader::log_on(&fixture, beta_port, "BETA", "");
    beta.send_message("D 11=b|55=KES|54=1|40=2|44=5|38=5")
        .expect_message("150=0");
    beta.expect_message("150=F");
    drop(gateway);

    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut alpha = Trader::log_on(&fixture, port, "ALPHA", "");
    alpha.send_message("H 11=a|54=2");
    alpha.expect_message("150=F|11=a|32=5|151=45");
    alpha.expect_message("150=I|151=45");
}

#[test]
#[ignore = "needs g++, libquickfix-dev and KESTREL_FIX44_DIRECTORY"]
fn fill_in_flight_follows_a_logon_that_resets() {
    let (fixture, port) = start_cluster();
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut alpha = Trader::log_on(&fixture, port, "ALPHA", "ResetOnLogon=Y");
    let mut beta = Trader::log_on(&fixture, port, "BETA", "");
    alpha
        .send_message("D 11=a|55=KES|54=2|40=2|44=5|38=50")
        .expect_message("150=0");
    beta.send_message("D 11=b|55=KES|54=2|40=2|44=6|38=1")
        .expect_message("150=0");

    // BETA's fill follows ALPHA's, so ALPHA's is in the socket of the stopped engine by then.
    alpha.process.send_signal(libc::SIGSTOP);
    fixture.run("order buy KES 51 --price 6 --client 1");
    beta.expect_message("150=F");
    drop(alpha);

    let mut alpha = Trader::log_on(&fixture, port, "ALPHA", "ResetOnLogon=Y");
    alpha.send_message("H 11=a|54=2");
    let mut reports = std::iter::repeat_with(|| alpha.expect_message("97=Y"));
    assert_contains(
        &reports.find(|report| report.contains("|150=F|")).unwrap(),
        "|14=50|",
    );
}
