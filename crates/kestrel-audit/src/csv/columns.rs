//! The columns of the two files. New ones are appended, and are optional in a verification.

/// What a column holds, which decides the spellings that a verification accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    Integer,
    Price,
    /// Text that this program chose. Its letter case has no meaning.
    Keyword,
    /// Text that a client chose. Each byte has meaning.
    Symbol,
    /// A spreadsheet keeps 15 digits of a number, so this column repeats the named one as text. A file needs one of
    /// the two.
    TextOf(&'static str),
}

#[derive(Clone, Copy)]
pub(crate) struct Column {
    pub name: &'static str,
    pub content: Content,
}

#[derive(Clone, Copy)]
pub(crate) enum Table {
    Orders,
    Trades,
}

const fn define_column(name: &'static str, content: Content) -> Column {
    Column { name, content }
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
];

impl Table {
    pub fn get_columns(self) -> &'static [Column] {
        match self {
            Self::Orders => ORDER_COLUMNS,
            Self::Trades => TRADE_COLUMNS,
        }
    }

    /// Returns the file's role, as an error names it.
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::Orders => "orders file",
            Self::Trades => "trades file",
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
