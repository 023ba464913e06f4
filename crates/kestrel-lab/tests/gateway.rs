//! Faults of the FIX gateway on real processes. The trader's record is compared with the final order.

use std::path::Path;

use clap::Parser;
use kestrel_lab::chaos::{Arguments, run_chaos};

#[test]
fn lost_gateway_directories_neither_double_an_order_nor_lose_a_fill() {
    let options = "--seed 1 --seconds 20 --rate 500 --resting-orders 2000 --fix-rate 200 --faults wipe-gateway";
    let words = ["chaos", "--work-directory", env!("CARGO_TARGET_TMPDIR")];
    let arguments = Arguments::parse_from(words.into_iter().chain(options.split(' ')));

    let outcome = run_chaos(Path::new(env!("CARGO_BIN_EXE_kestrel-lab")), &arguments).unwrap();
    assert!(
        outcome.fix_request_count > 0 && outcome.coverage.fault_counts.len() == 1,
        "{outcome}"
    );
}
