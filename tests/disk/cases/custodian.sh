# shellcheck shell=bash
# A custodian's and a mirror's copies on a disk that is read-only, full or absent.

# Usage: create_depositor NAME CUSTODIAN. Deposits the directory NAME-share, which must exist.
create_depositor() {
    create_sharer "$1" "$2"
    wait_until run_quietly "$1" deposit request "$2"
    wait_until run_quietly "$2" deposit accept "$1" --quota-gb 1
}

# Usage: create_sharer NAME FRIEND. Shares the directory NAME-share, which must exist.
create_sharer() {
    run_quietly "$1" init --listen 127.0.0.1:0
    start_node "$1"
    run_quietly "$1" friend accept "$2" "$(run_command "$2" friend invite "$1" 2>/dev/null)"
    run_quietly "$1" share add "$1-share"
    wait_until has_friend_field "$1" '"is_active_entry":true'
}

create_mirror() {
    run_quietly "$1" init --listen 127.0.0.1:0 --mirror-quota-gb 2
    start_node "$1"
}

has_one_deposit() { [[ $(run_command "$1" deposit status --json | grep -o '"id"' | wc -l) == 1 ]]; }
has_mirror_field() { run_command "$1" mirror status --json | grep -qF "$2"; }
has_free_megabytes() { (($(df --block-size 1M --output=avail "$1" | tail --lines 1) >= $2)); }
has_deposited_copy() { compgen -G "$1/data/deposits/*/*" >/dev/null; }
has_released() { has_deposit_field "$1" "\"released\":{\"file_count\":$2,"; }

# Usage: mirror_library MIRROR FILE_COUNT SHARER. Lets MIRROR copy the library of its friend SHARER.
mirror_library() {
    local link
    link=$(run_command "$1" catalog create Archive --planned-gb 2 2>/dev/null)
    run_command "$3" share files --json >"$3.jsonl"
    run_quietly "$1" catalog add --files "$3.jsonl"
    run_quietly "$1" mirror follow "$link"
    wait_until has_mirror_field "$1" "\"copy_count\":$2,"
}

test_mirror_that_starts_on_a_read_only_disk_has_its_copies() {
    mkdir lender-share && echo lecture >lender-share/lecture.ogg
    create_mirror unwritable
    create_sharer lender unwritable
    mirror_library unwritable 1 lender
    kill_node lender
    kill_node unwritable
    mount --bind unwritable/data/mirror unwritable/data/mirror
    mount -o remount,bind,ro unwritable/data/mirror
    start_node unwritable
    wait_until has_mirror_field unwritable '"is_loading":false'
    has_mirror_field unwritable '"copy_count":1,' || fail "the copy is not loaded"
    kill_node unwritable
}

test_read_only_custodian_confirms_no_deletion() {
    mkdir witness-share && echo interview >witness-share/interview.ogg
    create_mirror protected
    create_depositor witness protected
    wait_until has_released witness 1
    mirror_library protected 1 witness
    local content_hash
    content_hash=$(grep -oP '"hash":"\K\w+' witness.jsonl)
    mount --bind protected/data protected/data && mount -o remount,bind,ro protected/data
    ! run_quietly protected mirror purge "$content_hash" || fail "the purge was confirmed"
    run_quietly witness share remove witness-share
    wait_until has_deposit_field witness '"state":"disk_error"'
    # A reconnection repeats the withdrawal.
    kill_node witness
    start_node witness
    wait_until has_deposit_field witness '"state":"disk_error"'
    has_deposit_field witness '"withdrawal_count":1' || fail "the withdrawal was confirmed"
    umount --lazy protected/data
    wait_until has_deposit_field witness '"withdrawal_count":0'
    [[ -z $(find protected/data/deposits -type f) ]] || fail "the withdrawn copy remains"
    kill_node witness
    kill_node protected
}

test_deposit_outlasts_its_absent_disk() {
    mkdir staying-share leaving-share deposit-disk && echo episode >staying-share/episode.ogg
    create_mirror unplugged
    mkdir unplugged/data/deposits && mount --bind deposit-disk unplugged/data/deposits
    create_depositor staying unplugged
    create_depositor leaving unplugged
    wait_until has_released staying 1
    wait_until has_deposit_field leaving '"state":"complete"'
    kill_node staying
    umount --lazy unplugged/data/deposits
    run_quietly leaving deposit stop
    kill_node unplugged
    start_node unplugged
    wait_until has_deposit_field unplugged '"is_available":false'
    mount --bind deposit-disk unplugged/data/deposits
    wait_until has_deposit_field unplugged '"file_count":1'
    wait_until has_one_deposit unplugged
    kill_node leaving
    kill_node unplugged
}

test_lower_quota_frees_a_mirror_disk_that_is_full_to_the_last_byte() {
    mkdir crowded plenty-share && mount -t tmpfs -o size=1134M tmpfs crowded
    for number in 1 2 3 4; do head --bytes 2000000 /dev/urandom >"plenty-share/$number.ogg"; done
    create_mirror crowded
    # A mirror that has never committed a row needs the reserve too.
    wait_until has_mirror_field crowded '"is_loading":false'
    mount -o remount,size=20M crowded && fill_disk crowded
    # A quota below the catalog's planned size would select its shard only by chance.
    run_quietly crowded mirror quota 3 || fail "mirror quota: $(<output)"
    rm crowded/filler && mount -o remount,size=1134M crowded
    create_sharer plenty crowded
    mirror_library crowded 4 plenty
    kill_node plenty
    mount -o remount,size=20M crowded
    fill_disk crowded
    run_quietly crowded mirror quota 0.003 || fail "mirror quota: $(<output)"
    wait_until has_free_megabytes crowded 4
    kill_node crowded
    umount crowded
}

test_deposited_file_that_exceeds_the_disk_evicts_no_copy() {
    # The copies leave just over 1 GiB free.
    mkdir yielding large-share && mount -t tmpfs -o size=1134M tmpfs yielding
    for number in 1 2 3 4; do head --bytes 24000000 /dev/urandom >"large-share/$number.ogg"; done
    create_mirror yielding
    create_sharer large yielding
    mirror_library yielding 4 large
    rm large-share/*
    truncate --size 820000000 large-share/long.ogg
    run_quietly large share add large-share
    run_quietly large deposit request yielding
    wait_until run_quietly yielding deposit accept large --quota-gb 1
    wait_until has_deposit_field large '"state":"disk_full"'
    # The mirror measures its disk every few seconds.
    sleep 20
    has_mirror_field yielding '"copy_count":4,' || fail "a copy was evicted"
    mount -o remount,size=1300M yielding
    wait_until has_deposited_copy yielding
    kill_node large
    kill_node yielding
    umount yielding
}

test_full_deposit_disk_evicts_no_copy_from_another_disk() {
    create_mirror separate
    kill_node separate
    # The copies leave just over 1 GiB free, and the deposit needs about 1,040 MiB.
    mkdir -p oversized-share separate/data/{mirror,deposits}
    mount -t tmpfs -o size=1134M tmpfs separate/data/mirror
    mount -t tmpfs -o size=300M tmpfs separate/data/deposits
    for number in 1 2 3 4; do head --bytes 24000000 /dev/urandom >"oversized-share/$number.ogg"; done
    start_node separate
    create_sharer oversized separate
    mirror_library separate 4 oversized
    rm oversized-share/*
    truncate --size 820000000 oversized-share/long.ogg
    run_quietly oversized share add oversized-share
    run_quietly oversized deposit request separate
    wait_until run_quietly separate deposit accept oversized --quota-gb 1
    wait_until has_deposit_field oversized '"state":"disk_full"'
    # The mirror measures its disk every few seconds.
    sleep 20
    has_mirror_field separate '"copy_count":4,' || fail "a copy on another disk was evicted"
    kill_node oversized
    kill_node separate
    umount separate/data/{mirror,deposits}
}

test_purge_survives_a_power_loss() {
    mkdir archivist-share && echo tape >archivist-share/tape.ogg
    mount_image purged 1200M
    create_mirror purged
    create_sharer archivist purged
    mirror_library purged 1 archivist
    run_quietly purged catalog remove "$(grep -oP '"hash":"\K\w+' archivist.jsonl)"
    wait_until has_mirror_field purged '"hidden_count":1'
    kill_node archivist
    sync --file-system purged
    wait_until run_quietly purged mirror purge --unlisted
    cut_power purged
    wait_until has_mirror_field purged '"is_loading":false'
    has_mirror_field purged '"copy_count":0' || fail "the purged copy has returned"
    kill_node purged
}

test_mirror_on_a_nearly_full_disk_that_is_mounted_late_keeps_its_copies() {
    mkdir collector-share mirror-disk && mount -t tmpfs -o size=1040M tmpfs mirror-disk
    for number in 1 2 3; do head --bytes 4000000 /dev/urandom >"collector-share/$number.ogg"; done
    run_quietly late init --listen 127.0.0.1:0 --mirror-quota-gb 2
    mkdir late/data/mirror && mount --bind mirror-disk late/data/mirror
    start_node late
    create_sharer collector late
    mirror_library late 3 collector
    kill_node collector
    kill_node late
    umount late/data/mirror
    start_node late
    wait_until has_mirror_field late 'its disk is not mounted'
    mount --bind mirror-disk late/data/mirror
    wait_until has_mirror_field late '"is_idle":true'
    has_mirror_field late '"copy_count":3' || fail "copies were evicted"
    kill_node late
}
