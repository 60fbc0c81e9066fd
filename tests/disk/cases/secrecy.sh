# shellcheck shell=bash
# Disks on which the node's data would stay readable.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

test_data_directory_that_other_users_can_read_is_refused() {
    truncate --size 16M open.image && mkfs.exfat open.image >/dev/null
    mkdir open && mount -t exfat-fuse -o loop open.image open 2>/dev/null
    ! run_quietly open init --listen 127.0.0.1:0 || fail "a node is created"
    grep -qF umask=077 output || fail "the cause is not named: $(<output)"
    [[ ! -e open/data/identity.vesna ]] || fail "an identity is written"

    umount open && mount -t exfat-fuse -o loop,umask=077 open.image open 2>/dev/null
    run_quietly open init --listen 127.0.0.1:0 || fail "the advice does not work: $(<output)"

    # An existing node runs only while a directory above its disk keeps other users out.
    umount open && mount -t exfat-fuse -o loop open.image open 2>/dev/null
    chmod 755 "$root"
    if timeout 60 "$binary" --data-dir open/data run >output 2>&1; then fail "the node has run"; fi
    grep -qF umask=077 output || fail "the cause is not named: $(<output)"
    chmod 700 "$root"
    echo "five words of a passphrase" >open-passphrase
    run_quietly open passphrase --new-passphrase-file open-passphrase || fail "$(<output)"
    start_node open env VESNA_PASSPHRASE_FILE=open-passphrase
    kill_node open
    umount open
}

test_passphrase_waits_for_the_disk_of_unfinished_downloads() {
    mkdir deferred-disk
    start_without_partial_disk deferred --bind deferred-disk
    kill_node deferred
    echo "five words of a passphrase" >deferred/passphrase
    local command=(passphrase --new-passphrase-file deferred/passphrase)
    ! run_quietly deferred "${command[@]}" || fail "the passphrase is set without the disk"
    grep -qF "is not mounted" output || fail "the cause is not named: $(<output)"
    mount --bind deferred-disk deferred/data/partial || fail "the mount point is deleted"
    run_quietly deferred "${command[@]}" || fail "the passphrase is refused: $(<output)"
    umount deferred/data/partial
}
