//! Finds QuickFIX's `FIX44.xml` and its `sessions/` scripts. They have their own licence, and are not in the repository.

use std::path::PathBuf;

const DIRECTORY_VARIABLE: &str = "KESTREL_FIX44_DIRECTORY";

/// Returns the path of `name` in the directory that `KESTREL_FIX44_DIRECTORY` names.
///
/// # Panics
/// If there is no such file, so that a test cannot pass without its data.
pub fn get_quickfix_path(name: &str) -> PathBuf {
    let directory = std::env::var_os(DIRECTORY_VARIABLE)
        .unwrap_or_else(|| panic!("set {DIRECTORY_VARIABLE} as docs/fix-gateway.md describes"));
    let path = PathBuf::from(directory).join(name);
    assert!(path.exists(), "{} does not exist", path.display());
    path
}
