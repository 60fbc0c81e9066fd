# shellcheck shell=bash
# Disk faults of a mirror whose copies have a disk of their own.

test_restarted_mirror_keeps_the_edition_that_its_disk_refused() {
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
    wait_until run_quietly maintainer catalog remove "$withdrawn_hash"
    wait_until run_quietly replica mirror follow "$link"
    wait_until has_mirror_field replica '"hidden_count":1,'
    kill_node maintainer
    run_quietly replica stop
    # shellcheck disable=SC2154
    wait "${pids[replica]}"
    mount -o remount,bind,rw replica/data/mirror
    start_node replica
    wait_until has_mirror_field replica '"hidden_count":1,'
    wait_until has_mirror_field replica '"missing_count":0,'
    wait_until test ! -e replica/data/mirror-buffers.vesna
    kill_node replica
}

tests+=(restarted_mirror_keeps_the_edition_that_its_disk_refused)
