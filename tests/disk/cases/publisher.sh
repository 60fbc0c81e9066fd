# shellcheck shell=bash
# A publisher whose share is the mount point of a disk that is unplugged.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

tests+=(unplugged_disk_changes_nothing_at_the_custodian)

has_deposit_count() { has_deposit_field depositor "\"$1\":{\"file_count\":$2,"; }

test_unplugged_disk_changes_nothing_at_the_custodian() {
    local name
    for name in depositor keeper; do
        run_quietly $name init --listen 127.0.0.1:0
        start_node $name
    done
    run_quietly keeper friend accept depositor \
        "$(run_command depositor friend invite keeper 2>/dev/null)"
    wait_until run_quietly depositor entry add keeper
    mkdir removable && mount -t tmpfs tmpfs removable
    echo first >removable/1.mp3
    run_quietly depositor share add removable
    run_quietly depositor collection create removable --sign --title Series
    run_quietly keeper mirror quota 1
    wait_until run_quietly depositor deposit request keeper
    wait_until run_quietly keeper deposit accept depositor --quota-gb 1
    wait_until has_deposit_count released 2
    echo second >removable/2.mp3
    run_quietly depositor collection create removable --sign --title Series
    wait_until has_deposit_count waiting 2

    kill_node depositor
    umount removable
    start_node depositor
    wait_until has_deposit_count missing 2
    wait_until has_deposit_field depositor '"state":"complete"'
    has_deposit_count released 2 || fail "the offered edition is deleted"
    has_deposit_count waiting 2 || fail "the waiting files are withheld"
    kill_node depositor
    kill_node keeper
}
