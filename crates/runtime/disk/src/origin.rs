//! Which file, on which disk, an anchor was written to. An anchor that is found anywhere else is a copy.
//!
//! An anchor vouches for its data because it is not rolled back with it. But a backup of a whole machine has both, and they
//! agree. What a backup cannot restore is the identity of the file: a tool that copies files cannot set when one was created,
//! and a volume that is made from a snapshot has another serial number. So the anchor's file ends with its *origin*, and a
//! copy counts as blank. A disk that is reverted in place keeps all of these, and only other nodes can expose it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

/// Where Linux has the serial number of a virtio, an NVMe and a SCSI disk, from the disk's folder in sysfs.
const SERIAL_FILES: [&str; 3] = ["serial", "device/serial", "device/vpd_pg80"];

/// What a system does not tell is 0, and is not compared, so that a kernel which tells more makes no anchor a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    inode: u64,
    /// When the file was created, in nanoseconds since 1970.
    created: u64,
    /// A hash of the disk's serial number.
    disk: u64,
}

impl Origin {
    pub fn of(path: &Path) -> io::Result<Origin> {
        let file = fs::metadata(path)?;
        let created = file.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let device = format!("/sys/dev/block/{}:{}", libc::major(file.dev() as _), libc::minor(file.dev() as _));
        let created = created.map_or(0, |since| since.as_nanos() as u64);
        Ok(Origin { inode: file.ino(), created, disk: serial_number(Path::new(&device)) })
    }

    /// Whether a file that is `here` is not the one that has this origin.
    pub fn differs_from(&self, here: &Origin) -> bool {
        let differ = |then: u64, now: u64| then != 0 && now != 0 && then != now;
        differ(self.inode, here.inode) || differ(self.created, here.created) || differ(self.disk, here.disk)
    }

    pub fn encode(&self) -> Vec<u8> {
        let numbers = [self.inode, self.created, self.disk].map(u64::to_le_bytes);
        [&xxh3_64(numbers.as_flattened()).to_le_bytes(), numbers.as_flattened()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Origin> {
        let &[checksum, inode, created, disk] = bytes.as_chunks::<8>().0.first_chunk()?;
        let [inode, created, disk] = [inode, created, disk].map(u64::from_le_bytes);
        Some(Origin { inode, created, disk }).filter(|origin| origin.encode().starts_with(&checksum))
    }
}

/// A hash of the serial number of the disk that has this folder in sysfs. A partition's folder is in its disk's.
fn serial_number(device: &Path) -> u64 {
    let disk = if device.join("partition").exists() { device.join("..") } else { device.into() };
    let mut serials = SERIAL_FILES.iter().filter_map(|name| fs::read(disk.join(name)).ok());
    serials.find(|serial| !serial.trim_ascii().is_empty()).map_or(0, |serial| xxh3_64(serial.trim_ascii()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_keeps_its_origin_when_it_is_renamed_or_written_and_a_copy_has_another() {
        let folder = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["first", "renamed", "copy"].map(|name| folder.path().join(name));
        fs::write(&first, "a").unwrap();
        let origin = Origin::decode(&Origin::of(&first).unwrap().encode()).unwrap();
        fs::rename(&first, &renamed).unwrap();
        fs::write(&renamed, "b").unwrap();
        fs::copy(&renamed, &copy).unwrap();
        assert_eq!([renamed, copy].map(|path| origin.differs_from(&Origin::of(&path).unwrap())), [false, true]);
    }

    #[test]
    fn the_same_file_on_a_volume_with_another_serial_number_is_a_copy() {
        let sysfs = tempfile::tempdir().unwrap();
        let on = |name: &str, file: &str, serial: &str| {
            let disk = sysfs.path().join(name);
            ["device", "first"].iter().for_each(|folder| fs::create_dir_all(disk.join(folder)).unwrap());
            fs::write(disk.join("first/partition"), "1").unwrap();
            fs::write(disk.join(file), serial).unwrap();
            Origin { inode: 1, created: 1, disk: serial_number(&disk.join("first")) }
        };
        let origin = on("nvme0n1", "device/serial", "vol01  \n");
        let others = [on("nvme1n1", "device/serial", "vol01\n"), on("vda", "serial", ""), on("vdb", "serial", "vol02")];
        assert_eq!(others.map(|here| origin.differs_from(&here)), [false, false, true]);
    }

    #[test]
    fn bytes_that_are_missing_blank_or_torn_are_no_origin() {
        let mut torn = Origin { inode: 1, created: 2, disk: 3 }.encode();
        torn[16] ^= 1;
        assert_eq!([&[][..], &[0; 32], &torn].map(Origin::decode), [None; 3]);
    }
}
