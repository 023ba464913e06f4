//! `kestrel watch`: follows an event stream.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{Event, EventKind, Symbol};
use kestrel_client::{
    Client, ClientId, Cursor, Endpoints, EventStream, Options, Start, StreamError, Topic,
};

use crate::arguments::{DirectoryArgument, parse_list_element};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::write_output;
use crate::symbol_check::check_symbols;

/// A healthy stream advances every second, even when the market is idle.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Stream {
    /// The client's own fills and unrequested cancellations, or its firm's for a drop copy
    Executions,
    /// All trades, and changes of the status of symbols and of the venue
    Trades,
    /// The new totals of each changed price level
    Depth,
}

#[derive(clap::Args)]
pub struct Arguments {
    stream: Stream,
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The client whose key is D/clients/client-ID.key
    #[arg(long, value_name = "ID", env = "KESTREL_CLIENT", default_value_t = 0)]
    client: u32,
    /// Print the executions of this revoked client, whose firm has named the watching client as its successor
    #[arg(long, value_name = "ID")]
    predecessor: Option<u32>,
    /// Resume after the line that has this cursor [default: new events only]
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Begin with the oldest event that the replicas retain
    #[arg(long, conflicts_with = "after")]
    from_start: bool,
    /// Print only the events of these symbols; it may be repeated, and letter case is significant
    #[arg(long = "symbol", value_name = "A,B,...", value_delimiter = ',', value_parser = parse_list_element::<Symbol>)]
    symbols: Vec<Symbol>,
    /// Stop after this many events
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

#[derive(serde::Serialize)]
struct Line {
    cursor: String,
    #[serde(flatten)]
    event: Event,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (directory, config) = arguments.directory.load()?;
    let id = ClientId(arguments.client);
    let key = Arc::new(directory.load_client_key(&config, id)?);
    let client = Client::connect(Endpoints::from_config(&config), id, key, Options::default())?;
    let predecessor = arguments.predecessor.map(ClientId);
    let topic = match arguments.stream {
        Stream::Executions => predecessor.map_or(Topic::Private, Topic::Predecessor),
        _ if predecessor.is_some() => {
            anyhow::bail!("--predecessor applies to the stream `executions` only")
        }
        Stream::Trades => Topic::Public,
        Stream::Depth => Topic::PublicState,
    };
    let default_start = if arguments.from_start {
        Start::Earliest
    } else {
        Start::Latest
    };
    let start = arguments
        .after
        .map_or(default_start, |cursor| Start::At(cursor.next()));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    let result = runtime.block_on(async {
        let stream = client.subscribe(topic, start).await?;
        check_symbols(&client, &config.book, &arguments.symbols).await?;
        let result = print_events(stream, &arguments).await;
        client.close().await;
        result
    });

    result.map_err(|error| match error.downcast_ref() {
        Some(StreamError::Revoked) if let Some(predecessor) = predecessor => {
            anyhow::anyhow!("client {id} is revoked, or is not the successor of client {predecessor}; see `kestrel firm revoke --successor`")
        }
        Some(StreamError::Revoked | StreamError::UnknownKey) => {
            let path = directory.get_client_key_path(id);
            error.context(format!(
                "cannot watch as client {id} with {}",
                path.display()
            ))
        }
        Some(StreamError::StartTimeout(_)) => {
            let status = ClusterStatus::query_replicas(&config, STATUS_TIMEOUT);
            error.context(format!(
                "cannot watch as client {id} ({})",
                status.describe_quorum()
            ))
        }
        Some(StreamError::Expired { resume, .. } | StreamError::HistoryLost { resume, .. }) => {
            anyhow::anyhow!("{error}; {}", describe_resume_option(*resume))
        }
        _ => error,
    })
}

/// `--after` excludes the event at its cursor, so the option names the cursor that precedes `resume`.
fn describe_resume_option(resume: Cursor) -> String {
    let mut previous = resume;
    previous.index = resume.index.wrapping_sub(1);
    if resume.index == 0 {
        previous.sequence.0 = resume.sequence.0.saturating_sub(1);
    }
    format!("to begin with the event there, use `--after {previous}`")
}

/// An event without a symbol concerns all of them. The internal events serve a gateway or the sender of tagged operations.
fn is_selected(event: &Event, symbols: &[Symbol]) -> bool {
    let is_internal = matches!(
        event.kind,
        EventKind::OrderUpdate(_)
            | EventKind::Marker(_)
            | EventKind::CopiedOrder(_)
            | EventKind::DropCopyStatus { .. }
    );
    !is_internal
        && event
            .get_symbol()
            .is_none_or(|symbol| symbols.is_empty() || symbols.contains(&symbol))
}

async fn print_events(mut stream: EventStream, arguments: &Arguments) -> anyhow::Result<()> {
    let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
    while remaining_count > 0 {
        let cursor = stream.get_cursor();
        let Ok(update) = tokio::time::timeout(STALL_TIMEOUT, stream.next()).await else {
            if stream.get_cursor() == cursor {
                print_notice!(
                    "warning: too few replicas have served cursor {cursor} for {STALL_TIMEOUT:?}; see `kestrel status`"
                );
            }
            continue;
        };
        let mut lines = String::new();
        for event in update?.events {
            let line = Line {
                cursor: event.cursor.to_string(),
                event: event.decode()?,
            };
            let is_selected = is_selected(&line.event, &arguments.symbols);
            if is_selected && remaining_count > 0 {
                lines.extend([serde_json::to_string(&line)?.as_str(), "\n"]);
                remaining_count -= 1;
            }
        }
        write_output(format_args!("{lines}"))?;
    }
    Ok(())
}
