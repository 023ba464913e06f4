//! What a suspension and a replacement remove from the book.

use kestrel_book::{ClientTag, ExtendedOperation, SessionName};
use kestrel_protocol::admin::QuorumChange;
use kestrel_protocol::crypto::{SecretKey, Signer};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::QuotaHolder;

use super::removals::approve_change;
use super::*;

const FIRM: ReplicaId = ReplicaId(0);

#[test]
fn earlier_orders_of_a_firm_key_end_with_its_suspension_its_replacement_or_its_own_cancel() {
    let end_orders: [fn(&mut Venue); 4] = [
        |_| {},
        |venue| approve_change(venue, QuorumChange::SuspendFirm(FIRM)),
        |venue| {
            let mut member_entry = venue.ledger.get_configuration().firms[0].member_entry;
            member_entry.member.firm_key = SecretKey::from_seed(&[99; 32]).get_public_key();
            member_entry.member.replica_key = SecretKey::from_seed(&[98; 32]).get_public_key();
            approve_change(
                venue,
                QuorumChange::SetMember {
                    firm: FIRM,
                    member_entry,
                },
            );
        },
        |venue| {
            let cancellation = AdminOperation::ExecuteForClient {
                client: ClientId(FIRM_KEY),
                session: SessionId(0),
                operation: codec::encode(&Operation::CancelClientOrders).leak(),
            };
            venue.execute_batch(&[(FIRM_KEY, &[Command::Admin(cancellation)])]);
        },
    ];
    let filled_quantities = end_orders.map(|end_orders| {
        let mut venue = Venue::new();
        venue.rules_version = RulesVersion::V3;
        venue.rest_sells(FIRM_KEY, 1000);
        venue.rules_version = RulesVersion::V4;
        end_orders(&mut venue);
        let buy = venue.create_buy(1000);
        venue.execute_batch(&[(RIVAL, &[buy])]);
        venue.results[0].1.get_quantities().filled_quantity.0
    });
    assert_eq!(filled_quantities, [1000, 0, 0, 0]);
}

#[test]
fn reinstated_firm_gets_the_names_and_quotas_of_its_revoked_clients() {
    let (term, session) = (0, SessionId(0));
    let [claim, note] = [
        ExtendedOperation::SetSessionName {
            term,
            session,
            name: Some(SessionName(1)),
        },
        ExtendedOperation::SetNote {
            term,
            session,
            note: ClientTag::new(b"note").unwrap(),
        },
    ]
    .map(|operation| Command::Encoded(operation.encode().leak()));

    for suspension_version in [RulesVersion::V3, RulesVersion::V4] {
        let mut venue = Venue::new();
        venue.rules_version = suspension_version;
        venue.execute_batch(&[(SAME_FIRM_CLIENT, &[claim, note])]);
        approve_change(
            &mut venue,
            QuorumChange::SetQuota {
                firm: FIRM,
                resource: Resource::Sessions,
                value: 2,
            },
        );
        approve_change(&mut venue, QuorumChange::SuspendFirm(FIRM));
        venue.rules_version = RulesVersion::V4;
        approve_change(&mut venue, QuorumChange::Reinstate(ClientId(FIRM_KEY)));

        let client = ClientId(FIRM_KEY + 1);
        let key = SecretKey::from_seed(&[99; 32]).get_public_key();
        venue.execute_batch(&[(
            FIRM_KEY,
            &[Command::Admin(AdminOperation::RegisterClient {
                client,
                key,
            })],
        )]);
        venue.execute_batch(&[(client.0, &[claim])]);
        let result = &venue.results[0].1;
        assert!(
            matches!(result, OperationResult::NameClaim(claim) if claim.client == client),
            "{result:?}"
        );
        let usage = venue
            .ledger
            .get_state_machine()
            .get_usage(QuotaHolder::Firm(FIRM));
        assert_eq!(usage.tag_bytes, 0);
    }
}
