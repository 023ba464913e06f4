//! `kestrel gateway` with a real QuickFIX client, which validates every message against the FIX 4.4 dictionary.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, SystemTime};

use kestrel_config::find_free_ports;
use kestrel_gateway::message::{Fields, Header};
use kestrel_protocol::ids::Timestamp;

use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, join_output, wait_until};
use crate::quickfix_data::find_quickfix_file;

/// Writes a `gateway.toml` with the sessions `ALPHA` and `BETA`, and returns its port.
pub fn write_config(fixture: &Fixture, settings: &str) -> u16 {
    let port = find_free_ports(1).unwrap();
    let format_session =
        |name, id| format!("[[session]]\ncomp_id = '{name}'\nid = {id}\npassword = 'secret'\n");
    let sessions = format_session("ALPHA", 1) + &format_session("BETA", 2);
    let config = format!("listen_address = '127.0.0.1:{port}'\n{settings}\n{sessions}");
    fs::write(fixture.get_path("gateway.toml"), config).unwrap();
    port
}

pub fn start_gateway(fixture: &Fixture, arguments: &str, port: u16) -> Process {
    let mut gateway = fixture.spawn(arguments, "gateway.log");
    wait_until("the gateway listens", || {
        assert!(
            gateway.0.try_wait().unwrap().is_none(),
            "{}",
            fixture.read_file("gateway.log")
        );
        TcpStream::connect(("127.0.0.1", port)).is_ok()
    });
    gateway
}

/// CI installs the tools, so a missing one fails the test there.
fn report_missing_tool(package: &str) {
    assert!(
        std::env::var_os("CI").is_none(),
        "{package} is not installed"
    );
    _ = writeln!(
        std::io::stderr(),
        "SKIPPED a gateway test: {package} is not installed"
    );
}

/// Returns a running cluster whose directory has the QuickFIX client, or `None` if QuickFIX is not installed.
fn start_cluster_with_trader() -> Option<(Fixture, u16)> {
    if !Path::new("/usr/include/quickfix/Session.h").exists() {
        report_missing_tool("libquickfix-dev");
        return None;
    }
    let fixture = Fixture::create_cluster(4);
    let mut compiler = Command::new("g++");
    compiler.args([
        "-std=c++14",
        "-w",
        "tests/commands/quickfix_trader.cpp",
        "-lquickfix",
        "-pthread",
        "-o",
    ]);
    let output = compiler.arg(fixture.get_path("trader")).output().unwrap();
    assert!(output.status.success(), "{}", join_output(&output));
    let port = write_config(&fixture, "");
    Some((fixture.start(), port))
}

struct Trader {
    process: Process,
    lines: Receiver<String>,
}

impl Trader {
    /// Starts or resumes the session `name`, and waits for its logon.
    fn log_on(fixture: &Fixture, port: u16, name: &str, settings: &str) -> Self {
        let dictionary = find_quickfix_file("FIX44.xml")
            .map(|path| format!("DataDictionary={}", path.display()));
        let dictionary = dictionary.unwrap_or("UseDataDictionary=N".into());
        let settings = format!(
            "[DEFAULT]\nConnectionType=initiator\nReconnectInterval=1\nHeartBtInt=30\nStartTime=00:00:00\n\
             EndTime=00:00:00\nFileStorePath=store\nSocketConnectHost=127.0.0.1\nSocketConnectPort={port}\n\
             {dictionary}\n{settings}\n[SESSION]\nBeginString=FIX.4.4\nSenderCompID={name}\nTargetCompID=KESTREL\n"
        );
        fs::write(fixture.get_path(name), settings).unwrap();
        let mut command = Command::new(fixture.get_path("trader"));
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
        assert_eq!(lines.recv_timeout(TIMEOUT).unwrap(), "logon");
        Self { process, lines }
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
            .find(|line| line != "logon")
            .expect("a message arrives");
        assert!(!message.starts_with("invalid"), "{message}");
        expected
            .split('|')
            .for_each(|field| assert_contains(&message, &format!("|{field}|")));
        message
    }
}

#[test]
fn quickfix_client_trades_and_receives_offline_fills() {
    let Some((fixture, port)) = start_cluster_with_trader() else {
        return;
    };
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
        .send_message("G 11=a3|41=a2|55=KES|54=2|40=2|44=102|38=4")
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
fn killed_gateway_neither_loses_nor_doubles_an_order() {
    const ORDER_COUNT: usize = 3000;
    let Some((mut fixture, port)) = start_cluster_with_trader() else {
        return;
    };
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
    assert!(
        trader
            .lines
            .recv_timeout(TIMEOUT)
            .is_ok_and(|line| line == "logon")
    );
    assert!(trader.lines.recv_timeout(Duration::from_secs(2)).is_err());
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
        .filter_map(|it| it.split('|').find(|field| field.starts_with("11=")))
        .collect();
    assert_eq!(names.len(), messages.len());
    trader
        .send_message("F 11=last|41=late|55=KES|54=1")
        .expect_message("150=4|11=last");
}

#[test]
fn unread_reports_cancel_the_orders_of_an_offline_trader() {
    let Some((fixture, port)) = start_cluster_with_trader() else {
        return;
    };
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
fn tls_logon_is_accepted_and_plaintext_is_not() {
    let fixture = Fixture::create_empty();
    let create_openssl = |arguments: &str| {
        let mut command = Command::new("openssl");
        command
            .args(arguments.split(' '))
            .current_dir(fixture.get_root())
            .stderr(Stdio::null());
        command
    };
    let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem";
    let Ok(status) = create_openssl(request).status() else {
        return report_missing_tool("openssl");
    };
    assert!(status.success());
    let port = write_config(
        &fixture,
        "[tls]\ncertificate = 'certificate.pem'\nprivate_key = 'key.pem'",
    );
    let _gateway = start_gateway(&fixture, "gateway --echo", port);
    let time = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    let header = Header {
        message_type: b'A',
        number: 1,
        sender: "ALPHA",
        target: "KESTREL",
        time,
        original_time: None,
    };
    let mut input = Vec::new();
    header.write_message(
        &Fields::default()
            .add_value(98, 0)
            .add_value(108, 30)
            .add_value(554, "secret")
            .0,
        &mut input,
    );
    Header {
        message_type: b'5',
        number: 2,
        ..header
    }
    .write_message(&[], &mut input);

    let (mut socket, mut answer) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), Vec::new());
    _ = socket
        .write_all(&input)
        .and_then(|()| socket.read_to_end(&mut answer));
    assert!(!answer.starts_with(b"8=FIX"));
    fs::write(fixture.get_path("input"), input).unwrap();
    let mut client = create_openssl(&format!(
        "s_client -quiet -verify_return_error -CAfile certificate.pem -connect 127.0.0.1:{port}"
    ));
    let output = join_output(
        &client
            .stdin(fs::File::open(fixture.get_path("input")).unwrap())
            .output()
            .unwrap(),
    );
    assert_contains(&output, "\x0135=A\x01");
    assert_contains(&output, "\x0135=5\x01");
}

#[test]
fn unsafe_configuration_is_refused() {
    let fixture = Fixture::create_empty();
    let session = "[[session]]\ncomp_id = 'A'\nid = 1\n";
    for (config, expected) in [
        (session.to_owned(), "needs a password"),
        (
            format!("listen_address = '0.0.0.0:9878'\n{session}"),
            "needs [tls]",
        ),
        (
            format!("{session}password = 'p'\n{session}"),
            "repeats the comp_id",
        ),
    ] {
        fs::write(fixture.get_path("gateway.toml"), config).unwrap();
        fixture.expect_failure("gateway", expected);
    }
}
