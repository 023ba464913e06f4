//! The columns of the CSV files. New ones are appended, and are optional in a verification.

/// What a column holds, which decides the spellings that a verification accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    Integer,
    Price,
    Date,
    /// Text that this program chose. Its letter case has no meaning.
    Keyword,
    /// Text that a client chose. Each byte has meaning.
    Symbol,
    /// A ClOrdID or an Account. Each byte has meaning.
    Label,
    /// A spreadsheet keeps 15 digits of a number, so this column repeats the named one as text. A file needs one of
    /// the two.
    TextOf(&'static str),
}

#[derive(Clone, Copy)]
pub(crate) struct Column {
    pub name: &'static str,
    pub content: Content,
    /// Whether an earlier release lacks it, so that a file may lack it too.
    pub is_appended: bool,
}

pub(crate) const TABLE_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub(crate) enum Table {
    Orders,
    Trades,
    Cancellations,
    Positions,
}

const fn define_column(name: &'static str, content: Content) -> Column {
    Column {
        name,
        content,
        is_appended: false,
    }
}

const fn append_column(name: &'static str, content: Content) -> Column {
    Column {
        name,
        content,
        is_appended: true,
    }
}

const ORDER_COLUMNS: &[Column] = &[
    define_column("time_us", Content::Integer),
    define_column("session", Content::Integer),
    define_column("action", Content::Keyword),
    define_column("client_order_id", Content::Integer),
    define_column("symbol", Content::Symbol),
    define_column("side", Content::Keyword),
    define_column("price", Content::Price),
    define_column("quantity", Content::Integer),
    define_column("time_in_force", Content::Keyword),
    define_column("original_client_order_id", Content::Integer),
    define_column("position", Content::Integer),
    define_column("client", Content::Integer),
    define_column("timestamp_us", Content::Integer),
    define_column("status", Content::Keyword),
    define_column("reject_reason", Content::Keyword),
    define_column("filled_quantity", Content::Integer),
    define_column("open_quantity", Content::Integer),
    define_column("options", Content::Keyword),
    define_column("time_utc", Content::TextOf("timestamp_us")),
    define_column("client_order_id_text", Content::TextOf("client_order_id")),
    define_column(
        "original_client_order_id_text",
        Content::TextOf("original_client_order_id"),
    ),
    append_column("firm", Content::Integer),
    append_column("cl_ord_id", Content::Label),
    append_column("account", Content::Label),
    append_column("short_sale", Content::Keyword),
];

const TRADE_COLUMNS: &[Column] = &[
    define_column("symbol", Content::Symbol),
    define_column("price", Content::Price),
    define_column("quantity", Content::Integer),
    define_column("taker_side", Content::Keyword),
    define_column("taker_session", Content::Integer),
    define_column("taker_id", Content::Integer),
    define_column("maker_session", Content::Integer),
    define_column("maker_id", Content::Integer),
    define_column("position", Content::Integer),
    define_column("timestamp_us", Content::Integer),
    define_column("taker_client", Content::Integer),
    define_column("maker_client", Content::Integer),
    define_column("time_utc", Content::TextOf("timestamp_us")),
    define_column("taker_id_text", Content::TextOf("taker_id")),
    define_column("maker_id_text", Content::TextOf("maker_id")),
    append_column("trade_id", Content::Keyword),
    append_column("trading_date", Content::Date),
    append_column("taker_firm", Content::Integer),
    append_column("maker_firm", Content::Integer),
    append_column("taker_cl_ord_id", Content::Label),
    append_column("maker_cl_ord_id", Content::Label),
    append_column("taker_account", Content::Label),
    append_column("maker_account", Content::Label),
    append_column("short_sale", Content::Keyword),
];

const CANCELLATION_COLUMNS: &[Column] = &[
    define_column("position", Content::Integer),
    define_column("timestamp_us", Content::Integer),
    define_column("time_utc", Content::TextOf("timestamp_us")),
    define_column("reason", Content::Keyword),
    define_column("firm", Content::Integer),
    define_column("client", Content::Integer),
    define_column("session", Content::Integer),
    define_column("client_order_id", Content::Integer),
    define_column("client_order_id_text", Content::TextOf("client_order_id")),
    define_column("cl_ord_id", Content::Label),
    define_column("account", Content::Label),
    define_column("symbol", Content::Symbol),
    define_column("side", Content::Keyword),
    define_column("price", Content::Price),
    define_column("canceled_quantity", Content::Integer),
    define_column("cumulative_quantity", Content::Integer),
    append_column("trading_date", Content::Date),
];

const POSITION_COLUMNS: &[Column] = &[
    define_column("trading_date", Content::Date),
    define_column("firm", Content::Integer),
    define_column("account", Content::Label),
    define_column("symbol", Content::Symbol),
    define_column("bought_quantity", Content::Integer),
    define_column("sold_quantity", Content::Integer),
    define_column("net_quantity", Content::Integer),
    define_column("bought_value", Content::Price),
    define_column("sold_value", Content::Price),
];

impl Table {
    pub const ALL: [Self; TABLE_COUNT] = [
        Self::Orders,
        Self::Trades,
        Self::Cancellations,
        Self::Positions,
    ];

    pub fn get_columns(self) -> &'static [Column] {
        match self {
            Self::Orders => ORDER_COLUMNS,
            Self::Trades => TRADE_COLUMNS,
            Self::Cancellations => CANCELLATION_COLUMNS,
            Self::Positions => POSITION_COLUMNS,
        }
    }

    /// Returns the file's role, as an error names it.
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::Orders => "orders file",
            Self::Trades => "trades file",
            Self::Cancellations => "cancellations file",
            Self::Positions => "positions file",
        }
    }

    pub fn format_header(self) -> String {
        let names: Vec<_> = self
            .get_columns()
            .iter()
            .map(|column| column.name)
            .collect();
        names.join(",") + "\n"
    }

    /// Returns the name of the column that repeats the column `name` as text.
    pub fn find_text_column(self, name: &'static str) -> Option<&'static str> {
        let mut columns = self.get_columns().iter();
        let column = columns.find(|column| column.content == Content::TextOf(name))?;
        Some(column.name)
    }
}
