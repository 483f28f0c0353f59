//! Answers the trapped calls. Each is made on real files, unless it is meant to fail, and is mirrored in a [`Volume`].

use std::collections::{HashMap, HashSet};
use std::ffi::{CStr, OsStr};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use libc::{AT_FDCWD, c_long};

use super::trap::Call;
use super::volume::{Change, Inode, Volume};

/// What the data folder and the anchor are on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mount {
    /// A file system that is written through the page cache.
    Buffered,
    /// One ext4 device, where the log and its anchor share a flush.
    Direct,
    /// The same, for a node that sends both writes in one call.
    Joint,
    /// An ext4 device each.
    Apart,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Opens or examines a file.
    Look,
    Read,
    /// A call that needs free space.
    Write,
    Delete,
    Sync,
    /// Asks about the file system or gives it a hint, and cannot be made to fail.
    Other,
}

/// A call on the volume, in the form of its `…at` variant.
pub struct Step {
    pub kind: Kind,
    pub path: PathBuf,
    number: c_long,
    args: [u64; 6],
}

pub struct Kernel {
    pub volume: Volume,
    pub free_bytes: u64,
    root: PathBuf,
    mount: Mount,
    /// The model's inodes, by the numbers of the real ones.
    inodes: HashMap<u64, Inode>,
    /// The descriptors that were given `O_DIRECT`.
    direct: HashSet<u64>,
}

/// A change that was made in any other way would be missed, which [`Kernel::assert_mirrored`] shows.
pub const TRAPPED: &[c_long] = &[
    libc::SYS_openat,
    libc::SYS_statx,
    libc::SYS_getdents64,
    libc::SYS_read,
    libc::SYS_pread64,
    libc::SYS_write,
    libc::SYS_pwrite64,
    libc::SYS_io_submit,
    libc::SYS_ftruncate,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_mkdirat,
    libc::SYS_unlinkat,
    libc::SYS_linkat,
    libc::SYS_fcntl,
    libc::SYS_statfs,
    libc::SYS_fstatfs,
    RENAMEAT,
    FADVISE,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_unlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
];
/// The `libc` crate does not name these two everywhere.
const RENAMEAT: c_long = if cfg!(target_arch = "x86_64") { 264 } else { 38 };
const FADVISE: c_long = if cfg!(target_arch = "x86_64") { 221 } else { 223 };

impl Kernel {
    pub fn new(volume: Volume, root: &Path, mount: Mount) -> Kernel {
        let inodes = volume.write_out(root).into_iter().map(|(path, inode)| (fs::metadata(path).unwrap().ino(), inode));
        let (inodes, direct) = (inodes.collect(), HashSet::new());
        Kernel { volume, free_bytes: 1 << 40, root: root.into(), mount, inodes, direct }
    }

    /// `None` if the call does not concern the volume.
    pub fn step(&self, call: &Call) -> Option<Step> {
        let ([a, b, ..], here) = (call.args, AT_FDCWD as u64);
        let (number, args) = match call.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_mkdir => (libc::SYS_mkdirat, [here, a, 0, 0, 0, 0]),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_unlink => (libc::SYS_unlinkat, [here, a, 0, 0, 0, 0]),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename => (RENAMEAT, [here, a, here, b, 0, 0]),
            number => (number, call.args),
        };
        let (at, open) = (|| path_at(args[0], args[1]), || path_at(args[0], 0));
        let (kind, path) = match number {
            libc::SYS_openat if args[2] as i32 & libc::O_CREAT != 0 => (Kind::Write, at()),
            libc::SYS_openat | libc::SYS_statx => (Kind::Look, at()),
            libc::SYS_mkdirat | RENAMEAT => (Kind::Write, at()),
            libc::SYS_linkat => (Kind::Write, path_at(args[2], args[3])),
            libc::SYS_unlinkat => (Kind::Delete, at()),
            libc::SYS_read | libc::SYS_pread64 | libc::SYS_getdents64 => (Kind::Read, open()),
            libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_ftruncate => (Kind::Write, open()),
            libc::SYS_io_submit => (Kind::Write, path_at(first_request(args[2]).aio_fildes.into(), 0)),
            libc::SYS_fsync | libc::SYS_fdatasync => (Kind::Sync, open()),
            libc::SYS_statfs => (Kind::Other, path_at(here, a)),
            _ => (Kind::Other, open()),
        };
        Some(Step { kind, path: path.strip_prefix(&self.root).ok()?.into(), number, args })
    }

    pub fn perform(&mut self, call: &Call, step: &Step) -> i64 {
        let ([fd, b, c, d, e, _], path) = (step.args, self.root.join(&step.path));
        if step.number == libc::SYS_fcntl && (b as i32, c as i32) == (libc::F_SETFL, libc::O_DIRECT) {
            self.direct.insert(fd);
            return 0;
        }
        if step.number == libc::SYS_io_submit {
            return self.submit_first(call, step);
        }
        let (existed, result) = (self.inode(&path), call.perform());
        if result < 0 {
            return result;
        }
        let (open, device) = (self.inode(&descriptor(fd)), self.device(&step.path));
        match step.number {
            libc::SYS_openat => {
                self.direct.remove(&(result as u64));
                match existed {
                    None => self.create(&path, false),
                    Some(file) if c as i32 & libc::O_TRUNC != 0 => self.volume.change(Change::Resize { file, size: 0 }),
                    Some(_) => {}
                }
            }
            libc::SYS_mkdirat => self.create(&path, true),
            libc::SYS_linkat => self.name(&[(&path, self.inode(&path))]),
            libc::SYS_unlinkat => self.name(&[(&path, None)]),
            RENAMEAT => self.name(&[(&path, None), (&path_at(c, d), existed)]),
            libc::SYS_write | libc::SYS_pwrite64 => {
                // SAFETY: the call has just written these bytes to this descriptor.
                let (bytes, end) = unsafe {
                    let bytes = std::slice::from_raw_parts(b as *const u8, result as usize);
                    (bytes.to_vec(), libc::lseek(fd as i32, 0, libc::SEEK_CUR))
                };
                let offset = if step.number == libc::SYS_write { (end - result) as usize } else { d as usize };
                let in_device = self.direct.contains(&fd).then_some(device);
                self.volume.change(Change::Write { file: open.unwrap(), offset, bytes, in_device });
            }
            libc::SYS_ftruncate => self.volume.change(Change::Resize { file: open.unwrap(), size: b as usize }),
            libc::SYS_fsync | libc::SYS_fdatasync => self.volume.sync(open.unwrap(), device),
            FADVISE => self.volume.evict(open.unwrap()).into_iter().for_each(|it| fs::write(&path, it).unwrap()),
            // SAFETY: the call has just filled in this structure, and so for the next.
            libc::SYS_statfs | libc::SYS_fstatfs => unsafe {
                let system = &mut *(b as *mut libc::statfs);
                system.f_type = if self.mount == Mount::Buffered { libc::TMPFS_MAGIC } else { libc::EXT4_SUPER_MAGIC };
                (system.f_frsize, system.f_bavail, system.f_blocks) = (1, self.free_bytes, 1 << 40);
            },
            libc::SYS_statx => unsafe {
                let status = &mut *(e as *mut libc::statx);
                (status.stx_dio_offset_align, status.stx_dev_minor) = (512, status.stx_dev_minor + device);
            },
            _ => {}
        }
        result
    }

    /// Takes only the first of a call's writes, as the system may. So each is a step of its own, which can fail alone.
    fn submit_first(&mut self, call: &Call, step: &Step) -> i64 {
        let (request, mut first) = (first_request(step.args[2]), call.clone());
        let (fd, length) = (u64::from(request.aio_fildes), request.aio_nbytes as usize);
        first.args[1] = 1;
        assert_eq!(first.perform(), 1);
        // SAFETY: the waiting thread gave these bytes to the system. The real file is not direct, so it has them by now.
        let bytes = unsafe { std::slice::from_raw_parts(request.aio_buf as *const u8, length) }.to_vec();
        let (file, offset) = (self.inode(&descriptor(fd)).unwrap(), request.aio_offset as usize);
        let in_device = self.direct.contains(&fd).then_some(self.device(&step.path));
        self.volume.change(Change::Write { file, offset, bytes, in_device });
        1
    }

    /// Makes the call fail. With `partly`, a write stores half of its bytes instead, as the last before a full disk does.
    pub fn fail(&mut self, call: &mut Call, step: &Step, error: i32, partly: bool) -> i64 {
        if partly && matches!(step.number, libc::SYS_write | libc::SYS_pwrite64) && call.args[2] > 1 {
            call.args[2] /= 2;
            return self.perform(call, step);
        } else if step.kind == Kind::Sync {
            self.volume.fail_sync(self.inode(&descriptor(step.args[0])).unwrap());
        }
        -i64::from(error)
    }

    pub fn assert_mirrored(&self) {
        let files = self.volume.list().into_iter().filter_map(|(path, _, bytes)| Some((self.root.join(path), bytes?)));
        assert!(super::super::tests::snapshot(&self.root) == files.collect(), "the model has missed a call");
    }

    fn device(&self, path: &Path) -> u32 {
        (self.mount == Mount::Apart && path.starts_with("anchors")).into()
    }

    fn inode(&self, path: &Path) -> Option<Inode> {
        self.inodes.get(&fs::metadata(path).ok()?.ino()).copied()
    }

    fn create(&mut self, path: &Path, is_folder: bool) {
        let inode = self.volume.create(is_folder);
        self.inodes.insert(fs::metadata(path).unwrap().ino(), inode);
        self.name(&[(path, Some(inode))]);
    }

    fn name(&mut self, names: &[(&Path, Option<Inode>)]) {
        let entry = |&(path, inode): &(&Path, _)| {
            (self.inode(path.parent().unwrap()).unwrap(), path.file_name().unwrap().into(), inode)
        };
        self.volume.change(Change::Names(names.iter().map(entry).collect()));
    }
}

fn first_request(list: u64) -> libc::iocb {
    // SAFETY: the waiting thread gave this to the system as a list of pointers to requests.
    unsafe { **(list as *const *const libc::iocb) }
}

fn descriptor(fd: u64) -> PathBuf {
    format!("/proc/self/fd/{}", fd as i32).into()
}

/// What a descriptor and a pointer to a name mean together. Either may be absent.
fn path_at(fd: u64, name: u64) -> PathBuf {
    let base = if fd as i32 == AT_FDCWD { PathBuf::new() } else { fs::read_link(descriptor(fd)).unwrap_or_default() };
    // SAFETY: the waiting thread gave this to the system as a string.
    let name = if name == 0 { &[] } else { unsafe { CStr::from_ptr(name as *const _) }.to_bytes() };
    if name.is_empty() { base } else { base.join(OsStr::from_bytes(name)) }
}
