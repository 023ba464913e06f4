//! Checks that the symbols of a filter can match anything.

use anyhow::bail;
use kestrel_book::{BookConfiguration, Operation, OperationResult, RejectReason, Symbol};
use kestrel_client::{Client, Session};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Listed,
    /// The book accepts any symbol, and has no order of this one.
    Unused,
    Unlisted,
}

/// A symbol that is not listed or not in use, and its upper-case form if that is.
struct Finding {
    symbol: Symbol,
    listing: Listing,
    suggestion: Option<Symbol>,
}

/// Fails if one of `symbols` is not listed. It only warns if one is merely unused, or the book cannot be read.
pub async fn check_symbols(
    client: &Client,
    book: &BookConfiguration,
    symbols: &[Symbol],
) -> anyhow::Result<()> {
    if symbols.iter().all(|symbol| book.symbols.contains(symbol)) {
        return Ok(());
    }
    let findings = read_findings(client, book, symbols)
        .await
        .unwrap_or_else(|error| {
            print_notice!("warning: cannot check whether the symbols are listed: {error}");
            Vec::new()
        });

    for Finding {
        symbol,
        listing,
        suggestion,
    } in findings
    {
        let hint = suggestion
            .map(|other| format!("; did you mean {other}? Letter case is significant"))
            .unwrap_or_default();
        if listing == Listing::Unlisted {
            bail!("{symbol} is not listed{hint}");
        }
        print_notice!("warning: {symbol} has no resting orders{hint}");
    }
    Ok(())
}

async fn read_findings(
    client: &Client,
    book: &BookConfiguration,
    symbols: &[Symbol],
) -> anyhow::Result<Vec<Finding>> {
    let session = client
        .open_reader(client.get_options().request_timeout)
        .await?;

    let mut findings = Vec::new();
    for &symbol in symbols {
        let listing = read_listing(&session, book, symbol).await?;
        if listing != Listing::Listed {
            let upper_case = symbol.as_str().to_ascii_uppercase().parse()?;
            let is_suggested = read_listing(&session, book, upper_case).await? == Listing::Listed;
            findings.push(Finding {
                symbol,
                listing,
                suggestion: is_suggested.then_some(upper_case),
            });
        }
    }

    Ok(findings)
}

async fn read_listing(
    session: &Session,
    book: &BookConfiguration,
    symbol: Symbol,
) -> anyhow::Result<Listing> {
    let operation = Operation::GetDepth {
        symbol,
        bids_below: None,
        asks_above: None,
    };
    Ok(match session.execute_query(&operation).await?.decode()? {
        OperationResult::Rejected(RejectReason::UnknownSymbol) => Listing::Unlisted,
        OperationResult::Depth(depth)
            if book.accepts_any_symbol && depth.bids.is_empty() && depth.asks.is_empty() =>
        {
            Listing::Unused
        }
        _ => Listing::Listed,
    })
}
