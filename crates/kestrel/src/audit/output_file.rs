//! Export targets. A regular file appears complete and durable, or not at all.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::TempPath;

use crate::output::OutputClosed;

const BUFFER_BYTES: usize = 1 << 20;
/// The mode of any new file, before the umask.
const FILE_MODE: u32 = 0o666;

pub struct OutputFile {
    path: PathBuf,
    writer: BufWriter<File>,
    /// The temporary file, and the path that it takes on success. `None` for a pipe or a device.
    rename: Option<(TempPath, PathBuf)>,
}

/// Returns the absolute path of the regular file that an export to `path` creates or replaces, with symbolic links
/// resolved. It is `None` for standard output, a pipe or a device.
pub fn resolve_target(path: &Path) -> io::Result<Option<PathBuf>> {
    // `/dev/stdout` may lead to a file that the shell has opened, and that must not be replaced under it.
    let is_descriptor = path == Path::new("-")
        || ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"]
            .iter()
            .any(|it| path.starts_with(it));
    match path.metadata() {
        _ if is_descriptor => Ok(None),
        Ok(metadata) => metadata.is_file().then(|| path.canonicalize()).transpose(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let path = std::path::absolute(path)?;
            let (directory, name) = path.parent().zip(path.file_name()).ok_or(error)?;
            match path.read_link() {
                Ok(link_target) => resolve_target(&directory.join(link_target)),
                Err(_) => Ok(Some(directory.canonicalize()?.join(name))),
            }
        }
        Err(error) => Err(error),
    }
}

impl OutputFile {
    /// Opens `path`, or standard output for `-`.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let open = || -> io::Result<_> {
            if path == Path::new("-") {
                return Ok((io::stdout().as_fd().try_clone_to_owned()?.into(), None));
            }
            let Some(target_path) = resolve_target(path)? else {
                return Ok((File::create(path)?, None));
            };
            let mut builder = tempfile::Builder::new();
            builder
                .prefix(".kestrel-export-")
                .permissions(Permissions::from_mode(FILE_MODE));
            let directory = target_path
                .parent()
                .expect("the absolute path of a file has a parent");
            let (file, temporary_path) = builder.tempfile_in(directory)?.into_parts();
            Ok((file, Some((temporary_path, target_path))))
        };
        let (file, rename) = open().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::with_capacity(BUFFER_BYTES, file),
            rename,
        })
    }

    /// Returns whether [`Self::finish`] leaves the content in a durable file.
    pub fn is_durable(&self) -> bool {
        self.writer
            .get_ref()
            .metadata()
            .is_ok_and(|metadata| metadata.is_file())
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.writer
            .write_all(bytes)
            .map_err(|error| convert_error(&self.path, error))
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        let is_durable = self.is_durable();
        let finish = || {
            self.writer.flush()?;
            if is_durable {
                self.writer.get_ref().sync_all()?;
            }
            let Some((temporary_path, target_path)) = self.rename else {
                return Ok(());
            };
            temporary_path.persist(&target_path)?;
            kestrel_config::sync_parent_directory(&target_path)
        };
        finish().map_err(|error| convert_error(&self.path, error))
    }
}

fn convert_error(path: &Path, error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => anyhow::Error::new(error).context(format!("cannot write {}", path.display())),
    }
}
