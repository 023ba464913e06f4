//! Applies a fuzzer's input to the files of a simulated disk.

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_storage::{Disk, OpenMode};

use crate::edit::{Edit, apply_edit};

/// The index of a file, and its edit.
pub type FileEdit = (u8, Edit);

pub fn edit_files(disk: &SimulatedDisk, edits: Vec<FileEdit>) {
    let mut files = disk.read_files();
    for (file_index, edit) in edits {
        let index = usize::from(file_index) % files.len();
        let (path, contents) = &mut files[index];
        apply_edit(contents, edit);
        let mut file = disk.open_file(path, OpenMode::Create).unwrap();
        file.write_at(0, contents).unwrap();
    }
}
