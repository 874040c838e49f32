//! A disk in memory that loses power, flips bits, fails syncs and fills up, all from seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use fastrand::Rng;

use super::{Capacity, Disk};
use crate::format::BLOCK_BYTES;

const SECTOR_BYTES: usize = 512;

/// A clone is an independent copy of the image, and is cheap: files are copied when they change.
#[derive(Debug, Default)]
pub struct MemoryDisk(Mutex<Image>);

#[derive(Clone, Debug, Default)]
struct Image {
    files: BTreeMap<String, File>,
    /// Files removed since the folder was synced, which a power cut may bring back.
    removed: BTreeMap<String, File>,
    /// The contents of the last file to be recycled.
    spare: Option<Arc<Vec<u8>>>,
    capacity_bytes: Option<u64>,
    fail_next_sync: bool,
    /// How many more changes succeed before the power goes.
    changes_left: Option<u64>,
    dead: bool,
}

#[derive(Clone, Debug, Default)]
struct File {
    data: Arc<Vec<u8>>,
    allocated_bytes: u64,
    /// The blocks that have been punched out.
    holes: BTreeSet<u64>,
    synced_length: usize,
    /// The synced bytes that later writes replaced, and where.
    overwritten: Vec<(usize, Vec<u8>)>,
    /// Whether the folder has been synced since the file was made.
    listed: bool,
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.image().clone()))
    }
}

impl MemoryDisk {
    /// An empty disk of 1 TiB.
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps a random part of whatever was not synced, and turns the power back on.
    pub fn power_loss(&self, seed: u64) {
        let (mut random, mut image) = (Rng::with_seed(seed), self.image());
        let percent = [0, 50, 90, 99, 100][random.usize(..5)];
        image.files.retain(|_, file| file.listed || random.u8(..4) > 0);
        for (name, file) in std::mem::take(&mut image.removed) {
            if random.bool() {
                image.files.insert(name, file);
            }
        }
        for file in image.files.values_mut() {
            file.lose_unsynced(|| random.u8(..100) >= percent);
            file.listed = true;
        }
        (image.changes_left, image.dead) = (None, false);
    }

    /// Lets this many more changes succeed (writes, syncs, creations and removals). The next one
    /// fails, as does every call after it until [`Self::power_loss`] or [`Self::revive`].
    pub fn fail_after(&self, operations: u64) {
        self.image().changes_left = Some(operations);
    }

    /// Whether [`Self::fail_after`] has struck.
    pub fn is_dead(&self) -> bool {
        self.image().dead
    }

    /// Undoes [`Self::fail_after`] with nothing lost, as when only the process died.
    pub fn revive(&self) {
        let mut image = self.image();
        (image.changes_left, image.dead) = (None, false);
    }

    /// Makes the next sync of a file fail, and lose what it should have saved.
    pub fn fail_next_sync(&self) {
        self.image().fail_next_sync = true;
    }

    /// Sets the disk's size, which may be less than it already holds.
    pub fn set_capacity(&self, bytes: u64) {
        self.image().capacity_bytes = Some(bytes);
    }

    pub fn used_bytes(&self) -> u64 {
        self.image().used_bytes()
    }

    /// Flips a random bit, rarely in padding. Returns the file and offset, unless the disk is empty.
    pub fn flip_bit(&self, seed: u64) -> Option<(String, u64)> {
        let (mut random, mut image) = (Rng::with_seed(seed), self.image());
        let count = image.files.values().filter(|file| !file.data.is_empty()).count();
        let chosen = random.choice(0..count)?;
        let (name, file) = image.files.iter_mut().filter(|(_, file)| !file.data.is_empty()).nth(chosen)?;
        let tries = std::iter::repeat_with(|| random.u64(..file.data.len() as u64) as usize);
        let offset = tries.take(256).find(|&offset| file.data[offset] != 0).unwrap_or(0);
        Arc::make_mut(&mut file.data)[offset] ^= 1 << random.u8(..8);
        Some((name.clone(), offset as u64))
    }

    /// Becomes a copy of `other`, as when a backup is restored.
    pub fn restore(&self, other: &Self) {
        let copy = other.image().clone();
        *self.image() = copy;
    }

    fn image(&self) -> MutexGuard<'_, Image> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn for_reading(&self) -> io::Result<MutexGuard<'_, Image>> {
        let image = self.image();
        if image.dead { Err(io::Error::other("the power is off")) } else { Ok(image) }
    }

    fn for_changing(&self) -> io::Result<MutexGuard<'_, Image>> {
        {
            let mut image = self.image();
            image.dead |= image.changes_left == Some(0);
            image.changes_left = image.changes_left.map(|left| left.saturating_sub(1));
        }
        self.for_reading()
    }
}

impl Image {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.length() - file.holes.len() as u64 * BLOCK_BYTES).sum()
    }

    fn capacity(&self) -> Capacity {
        let total_bytes = self.capacity_bytes.unwrap_or(1 << 40);
        Capacity { free_bytes: total_bytes.saturating_sub(self.used_bytes()), total_bytes }
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.get_mut(name).ok_or(io::ErrorKind::NotFound.into())
    }

    fn remove(&mut self, name: &str) {
        if let Some((name, file)) = self.files.remove_entry(name).filter(|(_, file)| file.listed) {
            self.removed.insert(name, file);
        }
    }

    fn create(&mut self, name: &str, allocated_bytes: u64) -> io::Result<()> {
        self.remove(name);
        if self.capacity().free_bytes < allocated_bytes.max(1) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.files.insert(name.to_owned(), File { allocated_bytes, ..File::default() });
        Ok(())
    }
}

impl File {
    fn length(&self) -> u64 {
        self.allocated_bytes.max(self.data.len() as u64)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let data = Arc::make_mut(&mut self.data);
        if offset < self.synced_length {
            let end = self.synced_length.min(offset + bytes.len());
            self.overwritten.push((offset, data[offset..end].to_vec()));
        }
        data.resize(data.len().max(offset), 0);
        let (inside, beyond) = bytes.split_at(bytes.len().min(data.len() - offset));
        data[offset..offset + inside.len()].copy_from_slice(inside);
        data.extend_from_slice(beyond);
    }

    fn lose_unsynced(&mut self, mut is_lost: impl FnMut() -> bool) {
        if self.overwritten.is_empty() && self.data.len() == self.synced_length {
            return;
        }
        let data = Arc::make_mut(&mut self.data);
        for (offset, old) in self.overwritten.drain(..).rev() {
            let sectors = data[offset..offset + old.len()].chunks_mut(SECTOR_BYTES);
            for (sector, old) in sectors.zip(old.chunks(SECTOR_BYTES)).filter(|_| is_lost()) {
                sector.copy_from_slice(old);
            }
        }
        let mut kept_length = self.synced_length;
        for (number, sector) in data[self.synced_length..].chunks_mut(SECTOR_BYTES).enumerate() {
            if is_lost() {
                sector.fill(0);
            } else {
                kept_length = self.synced_length + number * SECTOR_BYTES + sector.len();
            }
        }
        if is_lost() {
            data.truncate(kept_length);
        }
        self.synced_length = data.len();
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.for_reading()?.files.iter().map(|(name, file)| (name.clone(), file.length())).collect())
    }

    fn create(&self, name: &str) -> io::Result<()> {
        self.for_changing()?.create(name, 0)
    }

    fn create_or_reuse(&self, name: &str) -> io::Result<()> {
        let mut image = self.for_changing()?;
        image.create(name, 0)?;
        if let Some(data) = image.spare.take().filter(|data| data.len() as u64 <= image.capacity().free_bytes)
        {
            *image.file(name)? = File { synced_length: data.len(), data, ..File::default() };
        }
        Ok(())
    }

    fn recycle(&self, name: &str) -> io::Result<()> {
        let mut image = self.for_changing()?;
        image.spare = image.files.get(name).map(|file| file.data.clone());
        image.remove(name);
        Ok(())
    }

    fn allocate(&self, name: &str, length: u64) -> io::Result<()> {
        self.for_changing()?.create(name, length)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut image = self.for_changing()?;
        let free_bytes = if image.capacity_bytes.is_some() { image.capacity().free_bytes } else { u64::MAX };
        let file = image.file(name)?;
        let room = file.length().saturating_add(free_bytes).saturating_sub(offset);
        let fits = room.min(bytes.len() as u64) as usize;
        if fits > 0 {
            file.write(offset as usize, &bytes[..fits]);
        }
        if fits < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut image = self.for_changing()?;
        let fails = std::mem::take(&mut image.fail_next_sync);
        let file = image.file(name)?;
        if fails {
            file.lose_unsynced(|| true);
            return Err(io::Error::other("the sync failed"));
        }
        file.overwritten.clear();
        file.synced_length = file.data.len();
        Ok(())
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut image = self.for_reading()?;
        let file = image.file(name)?;
        let length = file.length().saturating_sub(offset).min(buffer.len() as u64) as usize;
        let rest = file.data.get(offset as usize..).unwrap_or_default();
        let written = rest.len().min(length);
        buffer[..written].copy_from_slice(&rest[..written]);
        buffer[written..length].fill(0);
        Ok(length)
    }

    /// No power cut undoes it, which is the worst case.
    fn punch_hole(&self, name: &str, range: Range<u64>) -> io::Result<()> {
        let mut image = self.for_changing()?;
        let file = image.file(name)?;
        for block in range.start / BLOCK_BYTES..range.end.min(file.synced_length as u64) / BLOCK_BYTES {
            Arc::make_mut(&mut file.data)[(block * BLOCK_BYTES) as usize..][..BLOCK_BYTES as usize].fill(0);
            file.holes.insert(block);
        }
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut image = self.for_changing()?;
        image.spare.take_if(|_| name == crate::format::names::SPARE);
        image.remove(name);
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut image = self.for_changing()?;
        image.removed.clear();
        image.files.values_mut().for_each(|file| file.listed = true);
        Ok(())
    }

    fn capacity(&self) -> io::Result<Capacity> {
        Ok(self.for_reading()?.capacity())
    }
}
