# shellcheck shell=bash
# Shares on exFAT, which ignores letter case, and numbers its inodes anew at each mount.
# A share on a disk that returns under another device number.
# Needs mkfs.exfat and mount.exfat-fuse.

# Usage: start_on_exfat NAME. Starts the node NAME, and mounts a new disk at NAME-disk.
start_on_exfat() {
    truncate --size 16M "$1.image"
    mkfs.exfat "$1.image" >/dev/null
    mkdir "$1-disk" && mount -t exfat-fuse -o loop "$1.image" "$1-disk" 2>/dev/null
    run_quietly "$1" init --listen 127.0.0.1:0
    start_node "$1"
}

# Usage: remount_exfat NAME FILE. The first file that is looked up gets the first inode.
remount_exfat() {
    kill_node "$1"
    umount "$1-disk"
    mount -t exfat-fuse -o loop "$1.image" "$1-disk" 2>/dev/null
    stat "$1-disk/$2" >/dev/null
    start_node "$1"
    run_quietly "$1" share add "$1-disk"
}

stop_on_exfat() {
    kill_node "$1"
    umount "$1-disk"
}

list_offered() { run_command "$1" share files --json | grep -oP "\"$2\":\"\K[^\"]+" | xargs; }

expect_offered_names() {
    local names
    names=$(list_offered "$1" name || true)
    [[ $names == "$2" ]] || fail "expected the names '$2', got '$names'"
}

test_exclusion_in_another_letter_case_applies() {
    start_on_exfat spelled
    mkdir -p spelled-disk/Radio/Private
    for name in news.mp3 Private/one.mp3 Two.mp3; do echo "$name" >"spelled-disk/Radio/$name"; done
    run_quietly spelled share add spelled-disk/Radio --exclude spelled-disk/Radio/private
    run_quietly spelled share remove spelled-disk/Radio/two.mp3
    expect_offered_names spelled news.mp3
    echo new >spelled-disk/Radio/Private/three.mp3
    run_quietly spelled share add spelled-disk/RADIO --exclude spelled-disk/radio/NEWS.mp3
    expect_offered_names spelled ""
    stop_on_exfat spelled
}

test_remount_withdraws_no_other_file() {
    start_on_exfat renumbered
    for name in 1 2 3 private; do echo "episode $name" >"renumbered-disk/$name.mp3"; done
    run_quietly renumbered share add renumbered-disk --exclude renumbered-disk/private.mp3
    remount_exfat renumbered private.mp3
    expect_offered_names renumbered "1.mp3 2.mp3 3.mp3"
    stop_on_exfat renumbered
}

test_remount_swaps_no_names() {
    start_on_exfat swapped
    for name in 1 2 3; do echo "hour $name" >"swapped-disk/$name.wav"; done
    touch --date 2026-01-01 swapped-disk/*.wav
    run_quietly swapped share add swapped-disk
    local hashes
    hashes=$(list_offered swapped hash)
    remount_exfat swapped 3.wav
    [[ $(list_offered swapped hash) == "$hashes" ]] || fail "the names have other contents"
    stop_on_exfat swapped
}

has_pending_count() { has_share_field "$1" "\"pending\":$2"; }

test_edited_and_moved_file_is_pending_on_exfat() {
    start_on_exfat retagged
    mkdir retagged-disk/private
    for name in song private/witness; do echo "$name" >"retagged-disk/$name.mp3"; done
    run_quietly retagged share add retagged-disk --exclude retagged-disk/private
    kill_node retagged
    echo TAG >>retagged-disk/private/witness.mp3
    mv retagged-disk/private/witness.mp3 retagged-disk/edited.mp3
    start_node retagged
    wait_until has_pending_count retagged 1
    expect_offered_names retagged song.mp3
    stop_on_exfat retagged
}

test_renamed_exclusion_offers_no_new_file() {
    start_on_exfat moved
    mkdir moved-disk/drafts
    for name in song drafts/memo; do echo "$name" >"moved-disk/$name.mp3"; done
    run_quietly moved share add moved-disk --exclude moved-disk/drafts
    mv moved-disk/drafts moved-disk/notes
    remount_exfat moved notes
    expect_offered_names moved song.mp3
    echo new >moved-disk/notes/new.mp3
    wait_until has_pending_count moved 1
    expect_offered_names moved song.mp3
    stop_on_exfat moved
}

test_renamed_inner_share_is_pending_on_exfat() {
    start_on_exfat rotated
    mkdir rotated-disk/guests
    for name in song.mp3 guests/phones.txt guests/talk.mp3; do echo "$name" >"rotated-disk/$name"; done
    run_quietly rotated share add rotated-disk/guests
    run_quietly rotated share add rotated-disk --all-files
    mv rotated-disk/guests rotated-disk/former
    mkdir rotated-disk/guests
    wait_until has_pending_count rotated 2
    expect_offered_names rotated song.mp3
    stop_on_exfat rotated
}

is_name_purged() { run_quietly "$1" share add "$1-disk" && ! grep -qaF "$2" "$1/data/index.vesna"; }

test_deleted_file_is_purged_under_another_device_number() {
    mount_image replugged-disk 16M
    for name in news Petrov; do echo "$name" >"replugged-disk/$name.mp3"; done
    run_quietly replugged init --listen 127.0.0.1:0
    start_node replugged
    run_quietly replugged share add replugged-disk
    kill_node replugged
    rm replugged-disk/Petrov.mp3
    # While the image is mounted, its copy gets another loop device.
    sync --file-system replugged-disk
    cp replugged-disk.image replugged-copy.image
    mount -o loop replugged-copy.image replugged-disk
    start_node replugged
    run_quietly replugged share add replugged-disk
    has_share_field replugged '"is_missing":false' || fail "the share is called missing"
    wait_until is_name_purged replugged Petrov
    kill_node replugged
    umount replugged-disk && umount replugged-disk
}

test_auto_accepts_nothing_from_a_bind_mount() {
    mkdir -p bound-share/mounted bound-private
    echo memo >bound-private/memo.mp3
    run_quietly bound init --listen 127.0.0.1:0
    start_node bound
    run_quietly bound share add bound-share --auto
    kill_node bound
    mount --bind bound-private bound-share/mounted
    start_node bound
    wait_until has_pending_count bound 1
    # The node decides on this file after the memo.
    echo news >bound-share/news.mp3
    wait_until is_name_offered bound news.mp3
    expect_offered_names bound news.mp3
    kill_node bound
    umount bound-share/mounted
}

is_name_offered() { [[ $(list_offered "$1" name || true) == *"$2"* ]]; }

test_node_without_proc_reads_tags() {
    run_quietly procless init --listen 127.0.0.1:0
    mkdir procless-share && echo song >procless-share/song.mp3
    # shellcheck disable=SC2016
    start_node procless unshare --mount sh -c 'mount -t tmpfs tmpfs /proc && exec "$0" "$@"'
    run_quietly procless share add procless-share
    expect_offered_names procless song.mp3
    kill_node procless
}

test_share_is_not_deleted_by_another_disk_or_a_move_to_an_absent_one() {
    mkdir -p swapped-mount/radio swapped-disk
    echo talk >swapped-mount/radio/talk.mp3
    run_quietly swapped init --listen 127.0.0.1:0
    start_node swapped
    run_quietly swapped share add swapped-mount/radio
    kill_node swapped
    mount -t tmpfs tmpfs swapped-disk
    mv swapped-mount/radio swapped-disk
    mount --bind swapped-disk swapped-mount
    start_node swapped
    wait_until is_name_offered swapped talk.mp3
    wait_until has_share_field swapped '"is_indexing":false'
    umount --lazy swapped-mount
    has_share_field swapped '"is_disk_absent":true' || fail "the moved share counts as deleted"
    mount -t tmpfs tmpfs swapped-mount
    has_share_field swapped '"is_disk_absent":true' || fail "another disk counts as the share's"
    kill_node swapped
    umount swapped-mount swapped-disk
}

# Usage: start_writer PATH MOUNT_ARGUMENT... Keeps PATH open for writing, in its own mount namespace.
start_writer() {
    # shellcheck disable=SC2016
    unshare --mount sh -c 'mount "$@" && exec 3>>"$0" && touch opened && exec sleep infinity' "$@" &
    # shellcheck disable=SC2034 # `run` kills these.
    pids["writer"]=$!
    wait_until test -e opened
}

test_writer_of_the_same_path_in_a_container_delays_no_file() {
    mkdir radio && echo finished >radio/a.ogg
    start_writer radio/a.ogg -t tmpfs tmpfs radio
    run_quietly source share add radio || true
    has_file_count source 2 || fail "the finished file is not offered: $(<output)"
}

test_file_that_a_container_writes_under_another_path_is_not_offered() {
    mkdir radio volume && echo partial >radio/a.ogg
    start_writer volume/a.ogg --bind radio volume
    run_quietly source share add radio || true
    has_file_count source 1 || fail "the partial file is offered"
    has_share_field source '"being_written":1' || fail "the partial file is not reported"
    kill_node writer
    run_quietly source share add radio
    has_file_count source 2 || fail "the finished file is not offered"
}
