# shellcheck shell=bash
# Disk faults of a mirror whose copies have a disk of their own, and of a metered node.

test_mirror_on_a_read_only_disk_offers_nothing_until_it_can_write() {
    local name link withdrawn_hash
    for name in maintainer replica; do
        run_quietly $name init --listen 127.0.0.1:0
        start_node $name
    done
    run_quietly maintainer friend accept replica "$(run_command replica friend invite maintainer 2>/dev/null)"
    wait_until run_quietly replica entry add maintainer
    wait_until has_friend_field maintainer '"is_active_entry":true'
    run_quietly replica mirror quota 1
    mkdir -p maintainer/share replica/disk replica/data/mirror
    mount --bind replica/disk replica/data/mirror
    echo withdrawn >maintainer/share/withdrawn.ogg
    run_quietly maintainer share add maintainer/share
    withdrawn_hash=$(run_command maintainer share files --json | grep -oP '"hash":"\K\w+')
    link=$(run_command maintainer catalog create Archive --planned-gb 0.1 --json 2>/dev/null | grep -oP '"stable_link":"\K[^"]+')
    run_quietly maintainer catalog add "$withdrawn_hash"
    run_quietly replica mirror follow "$link"
    wait_until has_mirror_field replica '"copy_count":1,'
    kill_node replica
    mount -o remount,bind,ro replica/data/mirror
    start_node replica
    wait_until has_friend_field replica '"online":true'
    wait_until has_mirror_field replica '"write_failure":"cannot write'
    if run_quietly maintainer share remove maintainer/share; then fail "the catalog needs no decision"; fi
    grep -qF "vesna catalog review --apply" output || fail "share remove has another error"
    run_quietly maintainer catalog review --keep
    if run_command maintainer search withdrawn --json | grep -qF "$withdrawn_hash"; then fail "the copy is offered"; fi
    mount -o remount,bind,rw replica/data/mirror
    wait_until has_mirror_field replica '"write_failure":null'
    run_command maintainer search withdrawn --json | grep -F "$withdrawn_hash" >/dev/null || fail "the copy is not offered"
    kill_node maintainer
    kill_node replica
}

test_mirror_import_survives_a_full_disk() {
    local link number
    run_quietly archive init --listen 127.0.0.1:0
    mkdir -p archive/data/mirror seed
    # A mirror leaves 1 GiB free.
    mount -t tmpfs -o size=1100M tmpfs archive/data/mirror
    start_node archive
    run_quietly archive friend accept source "$(run_command source friend invite archive 2>/dev/null)"
    wait_until has_friend_field archive '"is_active_entry":true'
    for number in 1 2 3; do
        head --bytes 3000000 /dev/urandom >"seed/$number.ogg"
        printf '{"hash":"%s","name":"%s.ogg","size":3000000}\n' "$(b3sum --no-names "seed/$number.ogg")" $number
    done >seed.jsonl
    link=$(run_command archive catalog create Archive --planned-gb 0.1 2>/dev/null)
    run_quietly archive catalog add --files seed.jsonl
    run_quietly archive mirror quota 1
    run_quietly archive mirror follow "$link"
    mkdir first && cp seed/1.ogg first
    run_quietly archive mirror import first
    has_mirror_field archive '"copy_count":1,' || fail "the first file was not imported"
    fill_disk archive/data/mirror
    wait_until has_mirror_field archive '"is_disk_full":true'
    # The mirror compares its copies with its space every few seconds.
    sleep 10
    has_mirror_field archive '"copy_count":1,' || fail "a full disk has evicted the copy"
    if run_quietly archive mirror import seed; then fail "the import has succeeded on a full disk"; fi
    rm archive/data/mirror/filler
    run_quietly archive mirror import seed || fail "the import fails on the freed disk: $(<output)"
    has_mirror_field archive '"copy_count":3,' || fail "copies are missing"
    (($(find archive/data/mirror -size +1M | wc -l) == 3)) || fail "a partial copy has stayed"
    kill_node archive
}

test_traffic_count_survives_a_restart_on_a_full_disk() {
    mkdir -p metered lectures && mount -t tmpfs -o size=8M tmpfs metered
    head --bytes 4M /dev/urandom >lectures/lecture.ogg
    create_downloader metered
    run_quietly metered share add lectures
    fill_disk metered
    run_quietly source get --wait "$(run_command metered share files --json | grep -oP '"hash":"\K\w+')" --output lecture.ogg
    run_quietly metered stop
    kill_node metered
    start_node metered
    (($(run_command metered status --json | grep -oP '"month_bytes":\K\d+') > 4000000)) || fail "the count fell"
    kill_node metered
}

test_mirror_waits_for_its_disk_and_counts_no_covered_copy() {
    mkdir -p covering-share mirror-disk && echo tape >covering-share/tape.ogg
    run_quietly covered init --listen 127.0.0.1:0 --mirror-quota-gb 2
    mkdir -p covered/data/mirror && mount --bind mirror-disk covered/data/mirror
    start_node covered
    create_sharer covering covered
    mirror_library covered 1 covering
    kill_node covered
    umount covered/data/mirror
    start_node covered
    wait_until has_mirror_field covered 'its disk is not mounted'
    [[ -z $(ls covered/data/mirror) ]] || fail "the mirror writes below its mount point"
    # The user gives up the disk, which then returns over other copies.
    rm covered/data/mirror.mounted.vesna
    wait_until has_mirror_field covered '"copy_count":1,'
    kill_node covering
    find mirror-disk -type f -delete
    mount --bind mirror-disk covered/data/mirror
    wait_until has_mirror_field covered '"copy_count":0,'
    kill_node covered
}
