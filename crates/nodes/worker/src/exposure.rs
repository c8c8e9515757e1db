//! Whether another user could swap a program that this one is going to run.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

const STICKY: u32 = 0o1000;

/// The first step on the way to `program` that is a link, or is not closed to all but this user and root.
///
/// Whoever owns a folder can rename what is in it at any moment, and so can whoever may write to it. So the steps are checked
/// from the top down, each inside one that is already known to be safe.
pub fn open_to_others(program: &Path) -> io::Result<Option<PathBuf>> {
    let (trusted, mut others_can_enter) = ([0, nix::unistd::geteuid().as_raw()], true);
    for path in program.ancestors().collect::<Vec<_>>().into_iter().rev() {
        let found = match fs::symlink_metadata(path) {
            // It is about to be written, and nobody else can put it there.
            Err(error) if error.kind() == io::ErrorKind::NotFound && path == program => break,
            found => found?,
        };
        let others = if is_own_group(found.gid()) { 0o007 } else { 0o077 };
        // In a folder like /tmp, others can add names, but can rename nothing of ours.
        let keeps_our_names =
            found.mode() & STICKY != 0 && !program.ancestors().take(2).any(|own| own == path);
        let is_open = others_can_enter && found.mode() & others & 0o022 != 0 && !keeps_our_names;
        if is_open || found.is_symlink() || !trusted.contains(&found.uid()) {
            return Ok(Some(path.to_owned()));
        }
        others_can_enter &= found.mode() & others & 0o011 != 0;
    }
    Ok(None)
}

/// Many systems give each user a group of their own, and let that group write to all of the user's folders.
fn is_own_group(group: u32) -> bool {
    use nix::unistd::{Group, User, geteuid};
    let (Ok(Some(user)), Ok(Some(group))) = (User::from_uid(geteuid()), Group::from_gid(group.into())) else {
        return false;
    };
    group.gid == user.gid && group.name == user.name && group.mem.iter().all(|member| *member == user.name)
}
