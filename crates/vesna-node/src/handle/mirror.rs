//! The commands on the mirror. Its quota is a setting.

use crate::command::Command;
use crate::{Handle, MirrorStatus, Reply};

impl Handle {
    /// Returns the state of the mirror.
    pub fn get_mirror_status(&self) -> Reply<MirrorStatus> {
        self.call(Command::Library, |_, context| Ok(MirrorStatus::read(context)))
    }
}
