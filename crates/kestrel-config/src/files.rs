//! Bounded reading and exclusive, durable creation of small text files.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::error::ConfigError;
use crate::toml_text::TomlText;

/// Holds a `cluster.toml` with 300,000 clients, and stops a mistaken path from exhausting memory.
const FILE_BYTES_MAX: u64 = 64 << 20;
const PUBLIC_MODE: u32 = 0o644;

/// Returns the UTF-8 content of `path`, without a byte order mark.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    read_bounded_text(path, FILE_BYTES_MAX)
}

fn read_bounded_text(path: &Path, bytes_max: u64) -> Result<String, ConfigError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(bytes_max + 1).read_to_end(&mut bytes))
        .map_err(ConfigError::wrap_io("read", path))?;
    if bytes.len() as u64 > bytes_max {
        return Err(ConfigError::from_reason(
            path,
            format!("it is larger than {bytes_max} bytes"),
        ));
    }
    let mut text = String::from_utf8(bytes)
        .map_err(|_| ConfigError::from_reason(path, "it is not UTF-8 text; save it as UTF-8"))?;
    text.drain(..text.len() - text.trim_start_matches('\u{feff}').len());
    Ok(text)
}

/// Parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    read_bounded_toml(path, FILE_BYTES_MAX)
}

/// Parses the TOML file at `path`, unless it is larger than `bytes_max`.
pub fn read_bounded_toml<T: DeserializeOwned>(
    path: &Path,
    bytes_max: u64,
) -> Result<T, ConfigError> {
    let text = &read_bounded_text(path, bytes_max)?;
    let range = 0..text.len();
    TomlText { path, text }.parse_ranges(&[range])
}

/// Creates a world-readable file. It fails if `path` exists.
pub fn write_public_file(path: &Path, content: &str) -> Result<(), ConfigError> {
    write_new_file(path, content, PUBLIC_MODE)
}

/// Creates `path` with `mode`, and its parent directories, and makes the file durable. It fails if `path` exists.
pub(crate) fn write_new_file(path: &Path, content: &str, mode: u32) -> Result<(), ConfigError> {
    create_directories(get_parent(path))?;
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(mode)
        .open(path);
    let file = file.map_err(ConfigError::wrap_io("create", path))?;
    // A partial file would make the next attempt fail too.
    write_durably(file, path, content.as_bytes())
        .inspect_err(|_| drop(std::fs::remove_file(path)))
        .map_err(ConfigError::wrap_io("write", path))
}

/// Writes `content` to `file`, which was just created at `path`, and makes both the content and the name durable.
pub fn write_durably(mut file: File, path: &Path, content: &[u8]) -> io::Result<()> {
    file.write_all(content)?;
    file.sync_all()?;
    sync_parent_directory(path)
}

/// Makes the name `path` durable, which a sync of the file itself does not.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

/// Creates the directory `path` and its missing ancestors durably.
pub(crate) fn create_directories(path: &Path) -> Result<(), ConfigError> {
    let missing_paths: Vec<_> = path
        .ancestors()
        .take_while(|ancestor| !ancestor.as_os_str().is_empty() && !ancestor.exists())
        .collect();
    std::fs::create_dir_all(path)
        .and_then(|()| {
            missing_paths
                .into_iter()
                .try_for_each(sync_parent_directory)
        })
        .map_err(ConfigError::wrap_io("create directory", path))
}

fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}
