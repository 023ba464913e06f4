//! Finds QuickFIX's `FIX44.xml` and its `sessions/` scripts. They have their own licence, and are not in the repository.

use std::io::Write;
use std::path::{Path, PathBuf};

const DIRECTORY_VARIABLE: &str = "KESTREL_FIX44_DIRECTORY";

/// Returns the path of `name` in the directory that `KESTREL_FIX44_DIRECTORY` names, or else in a directory `fix44` of a
/// sibling of the checkout. Without either, it reports that the check is skipped.
pub fn find_quickfix_file(name: &str) -> Option<PathBuf> {
    let find_in_sibling = || {
        let siblings = Path::new(env!("CARGO_MANIFEST_DIR"))
            .ancestors()
            .nth(3)?
            .read_dir()
            .ok()?;
        siblings
            .filter_map(|entry| Some(entry.ok()?.path().join("fix44")))
            .find(|path| path.is_dir())
    };
    let directory = std::env::var_os(DIRECTORY_VARIABLE)
        .map(PathBuf::from)
        .or_else(find_in_sibling);
    // The test harness does not capture a direct write.
    match &directory {
        Some(directory) => assert!(
            directory.join(name).exists(),
            "{} has no {name}",
            directory.display()
        ),
        None => {
            _ = writeln!(
                std::io::stderr(),
                "SKIPPED a check with QuickFIX's {name}: set {DIRECTORY_VARIABLE}"
            )
        }
    }
    directory.map(|directory| directory.join(name))
}
