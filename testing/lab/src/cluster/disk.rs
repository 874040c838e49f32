//! What happens to disks: they are lost, come back old, rot, and tear.
//!
//! A node's data is one flat folder. Nothing here knows its format.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub(super) fn wipe(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Makes `to` a copy of `from`, and of nothing else.
pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|file| {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name())).map(drop)
    })
}

/// Moves `from` to `to`, in place of whatever was there.
pub(super) fn replace(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to).and_then(|()| fs::rename(from, to))
}

/// Inverts so many bytes, anywhere among those written. Returns whether there were any.
pub(super) fn corrupt(folder: &Path, bytes: u32, seed: u64) -> io::Result<bool> {
    let files = written_files(folder)?;
    let total: u64 = files.iter().map(|file| file.length).sum();
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in (0..bytes).filter(|_| total > 0) {
        let mut offset = random.u64(..total);
        for Written { file, length, .. } in &files {
            if offset < *length {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[!byte[0]], offset)?;
                break;
            }
            offset -= length;
        }
    }
    Ok(total > 0)
}

/// Cuts the last bytes from the file that was written last. Returns whether there was one.
pub(super) fn tear(folder: &Path, bytes: u64) -> io::Result<bool> {
    let files = written_files(folder)?;
    let modified = |written: &&Written| written.file.metadata().and_then(|about| about.modified()).ok();
    let Some(newest) = files.iter().max_by_key(modified) else { return Ok(false) };
    newest.file.set_len(newest.length.saturating_sub(bytes)).map(|()| true)
}

struct Written {
    file: File,
    /// Not counting space that was set aside and never used.
    length: u64,
}

fn written_files(folder: &Path) -> io::Result<Vec<Written>> {
    let mut paths: Vec<PathBuf> = fs::read_dir(folder)?.flatten().map(|file| file.path()).collect();
    paths.sort();
    let mut files = Vec::new();
    // A running node may delete a file at any moment.
    for file in paths.iter().flat_map(|path| File::options().read(true).write(true).open(path)) {
        let length = length_without_trailing_zeros(&file)?;
        files.extend((length > 0).then_some(Written { file, length }));
    }
    Ok(files)
}

fn length_without_trailing_zeros(file: &File) -> io::Result<u64> {
    let mut block = vec![0; 1 << 16];
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(block.len() as u64);
        let block = &mut block[..(end - start) as usize];
        file.read_exact_at(block, start)?;
        if let Some(last) = block.iter().rposition(|byte| *byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
