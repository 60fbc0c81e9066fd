//! The data disk, which fills up, and removable disks. Without root, both are emulated.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::TestNode;

pub(super) struct Disks {
    /// Empty if the disks are emulated.
    mount_points: Vec<PathBuf>,
}

fn run_mount(arguments: &[&str], mount_point: &Path) {
    fs::create_dir_all(mount_point).unwrap();
    assert!(Command::new("mount").args(arguments).arg(mount_point).status().unwrap().success());
}

impl Disks {
    /// Creates a disk at each of `paths` in the home directory of `node`.
    pub(super) fn new(node: &TestNode, paths: &[&str]) -> Self {
        let mut mount_points = Vec::new();
        for path in paths.iter().map(|path| node.resolve_path(path)) {
            fs::create_dir(&path).unwrap();
            if std::env::var_os("MODEL_MOUNTS").is_some() {
                run_mount(&["-t", "tmpfs", "-o", "size=16m", "tmpfs"], &path);
                mount_points.push(path);
            }
        }
        Self { mount_points }
    }

    pub(super) fn has_mounts(&self) -> bool {
        !self.mount_points.is_empty()
    }

    pub(super) fn set_data_disk_full(&self, node: &TestNode, is_full: bool) {
        let path = node.resolve_path("data/filler");
        match (self.has_mounts(), is_full) {
            (false, _) => node.set_writes_failing(is_full),
            (true, true) => _ = io::copy(&mut io::repeat(0), &mut File::create(path).unwrap()),
            (true, false) => fs::remove_file(path).unwrap(),
        }
    }

    /// Makes the disk at `source` appear at `destination` instead.
    pub(super) fn move_disk(&mut self, source: &Path, destination: &Path) {
        match self.mount_points.iter_mut().find(|path| *path == source) {
            Some(mount_point) => {
                run_mount(&["--move", source.to_str().unwrap()], destination);
                *mount_point = destination.to_owned();
            }
            None => fs::rename(source, destination).unwrap(),
        }
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        for mount_point in &self.mount_points {
            let _ = Command::new("umount").arg("--lazy").arg(mount_point).status();
        }
    }
}
