//! A file may differ from the log only where its exporter can have lacked a label key.

use std::fs;
use std::sync::Arc;

use kestrel_audit::LogInputs;
use kestrel_book::{ClientOrderId, NewOrder, Quantity, Side};
use kestrel_labels::LabelCipher;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::ids::ClientId;

use crate::fixture::{Venue, assert_error};
use crate::reconciliation::encode_labeled;

/// Firm 1 buys 100 shares for CUSTOMER, 200 for HOUSE and 700 without labels. Both sides have every key.
fn export_labeled_trades() -> (Venue, LogInputs) {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let key_path = venue.get_directory().get_client_key_path(ClientId(1));
    let key = Arc::new(kestrel_config::load_key_file(&key_path).unwrap());
    let cipher = LabelCipher::new(venue.config.cluster.clone(), ClientId(1), key, None);
    let mut envelopes = vec![venue.sign_order(0, Side::Sell)];
    for (id, account) in [(1, "CUSTOMER"), (2, "HOUSE")] {
        let (symbol, price) = ("ACME".parse().unwrap(), "11".parse().ok());
        let order = NewOrder::new(
            ClientOrderId(id),
            symbol,
            Side::Buy,
            price,
            Quantity(100 * id),
        );
        let operation = encode_labeled(order, account.as_bytes(), account.as_bytes());
        let encrypted = cipher.encrypt_operation(&operation).unwrap().unwrap();
        envelopes.push(venue.sign_operation(1, &encrypted));
    }
    envelopes.push(venue.sign_order(1, Side::Buy));
    venue.append_batch(envelopes);

    let mut options = venue.create_options("day", false);
    options.targets.csv.positions = Some(venue.get_path("positions"));
    options.filter.key_directory = Some(venue.get_path(""));
    venue.get_record().export_history(&options, |_| {}).unwrap();
    let inputs = LogInputs {
        positions: options.targets.csv.positions,
        filter: options.filter,
        ..venue.create_inputs("day")
    };
    (venue, inputs)
}

#[test]
fn positions_verify_only_if_a_missing_key_explains_them() {
    let (venue, inputs) = export_labeled_trades();
    let text = fs::read_to_string(venue.get_path("positions")).unwrap();
    let seller_text = &text[..text.find("2027-01-07,1,").unwrap()];
    for (accounts, is_valid) in [
        ("=700 CUSTOMER=100 HOUSE=200", true),
        (r"=700 \encrypted=300", true),
        (r"=700 CUSTOMER=200 HOUSE=100 \encrypted=0", false),
        (r"=700 CUSTOMER=199 HOUSE=100 \encrypted=1", false),
        (r"=700 CUSTOMER=99 HOUSE=200 \encrypted=1", false),
        (r"=700 OTHER=100 \encrypted=200", false),
        (r"=700 \encrypted=100 \encrypted=200", false),
        (r"\encrypted=1000", false),
    ] {
        let mut text = seller_text.to_owned();
        for (account, quantity) in accounts.split(' ').filter_map(|row| row.split_once('=')) {
            let value = 10.25 * quantity.parse::<f64>().unwrap();
            text += &format!("2027-01-07,1,{account},ACME,{quantity},0,{quantity},{value},0\n");
        }
        fs::write(venue.get_path("positions"), text).unwrap();
        assert_eq!(venue.verify_inputs(&inputs).is_ok(), is_valid, "{accounts}");
    }
}

#[test]
fn labels_verify_as_encrypted_only_if_a_missing_key_explains_all_of_them() {
    let (venue, inputs) = export_labeled_trades();
    let text = fs::read_to_string(venue.get_path("day.orders")).unwrap();
    let verify_edit = |rows: &[&str]| {
        let hide =
            |text: String, labels: &&str| text.replace(labels, ",\\encrypted,\\encrypted,\n");
        let edited = rows.iter().fold(text.clone(), hide);
        fs::write(venue.get_path("day.orders"), edited).unwrap();
        venue.verify_inputs(&inputs)
    };
    let rows = [",CUSTOMER,CUSTOMER,\n", ",HOUSE,HOUSE,\n"];
    assert_eq!(verify_edit(&rows).unwrap().unchecked_label_row_count, 2);
    for row in rows {
        assert_error(verify_edit(&[row]), "only some");
    }
    assert_error(verify_edit(&[",,,\n"]), "has cl_ord_id");
}
