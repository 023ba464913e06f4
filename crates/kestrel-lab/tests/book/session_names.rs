//! `SetSessionName`. Owners 0 and 2 are two clients of one firm, and owner 4 is of another firm.

use super::*;

fn set_name(books: &mut Books, owner: u32, name: Option<u64>, position: u64) -> OperationResult {
    set_session_name(books, owner, SessionId(owner % 2), name, position)
}

fn set_session_name(
    books: &mut Books,
    owner: u32,
    session: SessionId,
    name: Option<u64>,
    position: u64,
) -> OperationResult {
    let operation = ExtendedOperation::SetSessionName {
        term: 0,
        session,
        name: name.map(SessionName),
    };
    let context = Context {
        position: Position(position),
        ..create_context(owner, None)
    };
    books
        .execute_in_context(&context, &Request::Extended(operation.into()))
        .0
}

/// Returns the client, the position and the previous position of the claim of name 1.
fn claim_name(books: &mut Books, owner: u32, position: u64) -> (u32, u64, Option<u64>) {
    let OperationResult::NameClaim(claim) = set_name(books, owner, Some(1), position) else {
        panic!("the claim was rejected");
    };
    (
        claim.client.0,
        claim.position.0,
        claim.previous_position.map(|position| position.0),
    )
}

fn revoke_client(books: &mut Books, client: ClientId) {
    let firm = find_firm(client).unwrap();
    books.book.release_client(firm, client);
    books.reference.release_client(firm, client);
}

#[test]
fn name_passes_to_another_client_of_the_firm_only_after_a_release_or_a_revocation() {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    assert_eq!(claim_name(&mut books, 0, 1), (0, 1, None));
    assert_eq!(claim_name(&mut books, 2, 2), (0, 1, None));
    assert_eq!(claim_name(&mut books, 4, 3), (2, 3, None));
    set_name(&mut books, 0, None, 4);
    assert_eq!(claim_name(&mut books, 0, 5), (0, 1, None));
    assert_eq!(claim_name(&mut books, 1, 6), (0, 6, Some(1)));
    set_name(&mut books, 1, Some(2), 7);
    assert_eq!(claim_name(&mut books, 2, 8), (1, 8, Some(6)));
    revoke_client(&mut books, ClientId(1));
    assert_eq!(claim_name(&mut books, 0, 9), (0, 9, Some(8)));
}

fn read_names(books: &mut Books, owner: u32, operation: ExtendedOperation) -> OperationResult {
    let request = Request::Extended(operation.into());
    books
        .execute_in_context(&create_context(owner, None), &request)
        .0
}

#[test]
fn client_lists_its_named_sessions_in_pages_and_finds_only_the_names_of_its_firm() {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    for id in 0..70 {
        set_session_name(&mut books, 0, SessionId(id), Some(id.into()), id.into());
    }
    set_name(&mut books, 1, None, 70);
    set_name(&mut books, 2, Some(100), 71);

    let (mut ids, mut next_start) = (Vec::new(), Some(SessionId(0)));
    while let Some(start) = next_start {
        let result = read_names(
            &mut books,
            0,
            ExtendedOperation::ListNamedSessions { start },
        );
        let OperationResult::NamedSessions { sessions, next } = result else {
            panic!("{result:?}");
        };
        ids.extend(sessions.iter().map(|id| id.0));
        next_start = next;
    }
    assert_eq!(ids, Vec::from_iter((0..70).filter(|id| *id != 1)));

    let lookup = ExtendedOperation::FindSessionName(SessionName(1));
    assert!(matches!(
        read_names(&mut books, 2, lookup.clone()),
        OperationResult::FoundNameClaim(Some(claim)) if claim.is_released && claim.position == Position(1)
    ));
    assert_eq!(
        read_names(&mut books, 4, lookup),
        OperationResult::FoundNameClaim(None)
    );
}

#[test]
fn names_match_the_reference_through_rollbacks_and_snapshots() {
    let mut random = SmallRng::seed_from_u64(0);
    let mut books = create_books_with_sells(1);
    for position in 0..500 {
        books.book = Book::restore(&books.write_snapshot(), Mode::Speculative, &find_firm).unwrap();
        let (mark, reference) = (books.book.get_undo_mark(), books.reference.clone());
        for _ in 0..5 {
            let (owner, name) = (random.gen_range(0..6), random.gen_range(0..4));
            match random.gen_range(0..10) {
                0 => revoke_client(&mut books, ClientId(owner / 2)),
                kind => _ = set_name(&mut books, owner, (kind > 2).then_some(name), position),
            }
        }
        if random.r#gen() {
            books.book.roll_back(mark);
            books.reference = reference;
            claim_name(&mut books, 0, position);
        }
    }
}

#[test]
fn full_firm_forgets_its_oldest_released_name_and_no_held_one() {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    for index in 0..SESSION_NAMES_PER_FIRM_MAX as u64 {
        set_session_name(&mut books, 0, SessionId(index as u32), Some(index), index);
    }
    let rejection = OperationResult::Rejected(RejectReason::SessionNameLimit);
    assert_eq!(set_name(&mut books, 2, Some(u64::MAX), 50_000), rejection);
    assert!(set_name(&mut books, 4, Some(u64::MAX), 50_001).is_accepted());

    for owner in [1, 0] {
        set_name(&mut books, owner, None, 50_002);
    }
    assert!(set_name(&mut books, 2, Some(u64::MAX), 50_003).is_accepted());
    assert_eq!(claim_name(&mut books, 3, 50_004), (1, 50_004, Some(1)));
    assert_eq!(set_name(&mut books, 0, Some(0), 50_005), rejection);
}
