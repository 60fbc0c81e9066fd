# shellcheck shell=bash
# shellcheck disable=SC2154 # `run` sets `binary` and `case_directory`.
# Kills, power loss and full or read-only disks during the import of each release's data directory.

upgraded_nodes=(0.1.0/plain 12702c6/publisher fb2d487/publisher 4fc8f42/{publisher,custodian,listener})

# Usage: open_fixture RELEASE/NODE DISK. Its stored paths are absolute, so other tests share the lock.
open_fixture() {
    fixture_archive=$case_directory/../../fixtures/${1%/*}.tar.gz
    fixture_root=/tmp/vesna-fixture-${1%/*}
    fixture_root=${fixture_root%-0.1.0}
    exec {fixture_lock}>>"$fixture_root.lock"
    flock "$fixture_lock"
    mkdir -p "$fixture_root"
    mount --bind "$2" "$fixture_root"
    ln -sfn "$fixture_root/${1#*/}" upgraded
    extract_fixture
    [[ ! -e upgraded/data/passphrase.vesna ]] || export VESNA_PASSPHRASE_FILE=$fixture_root/passphrase.txt
    # A subshell that fails would leave its node running, with the lock.
    describe_upgraded_node >expected_state
    grep -qE 'hash|deposits/' expected_state || fail "$1 has no files"
}

close_fixture() {
    unset VESNA_PASSPHRASE_FILE
    umount "$fixture_root"
    exec {fixture_lock}>&-
}

extract_fixture() {
    find "$fixture_root" -mindepth 1 -delete
    tar -xzf "$fixture_archive" -C "$fixture_root"
    sync --file-system "$fixture_root"
}

is_indexed() { run_command "$1" status --json | grep -qF '"is_indexing":false'; }

# Starts the node, and prints its lists and its files, without the state that a start rewrites.
describe_upgraded_node() {
    local list
    start_node upgraded
    wait_until is_indexed upgraded
    for list in "share files" "share omitted" "download list" "collection list" "follow list" "deposit files"; do
        # shellcheck disable=SC2086
        run_command upgraded $list --json 2>/dev/null | grep -oP '"(hash|path|reason|title)":"[^"]*"' | sort || true
    done
    run_command upgraded deposit status --json | grep -oP '"quota_bytes":\d+' || true
    kill_node upgraded
    find upgraded/ -type f \( ! -path '*/data/*' -o -path '*/data/*/*' \) \
        ! -path '*/data/trees/*' ! -path '*/data/mirror/*' ! -name '*.tree' -exec cksum {} + | sort
    find upgraded/data/ -regex '.*/\(shares\|restrictions\|requests\|ledger\|accounts\)\..*'
}

expect_same_state() {
    describe_upgraded_node >actual_state
    diff expected_state actual_state >&2 || fail "the state differs after $1"
}

# Usage: import_until SYSTEM_CALL NUMBER. Fails if the import ends before that call.
import_until() {
    local status=0
    rm -f upgraded.backup
    { strace -f -o /dev/null -e "trace=$1" -e "inject=$1:signal=KILL:when=$2" "$binary" --data-dir upgraded/data \
        backup export upgraded.backup --backup-passphrase-file "$fixture_root/passphrase.txt"; } &>output || status=$?
    ((status == 0 || status == 137)) || fail "the import failed: $(<output)"
    ((status == 137))
}

test_import_survives_kills_and_power_loss() {
    local node call number
    mount_image fixture 32M
    for node in "${upgraded_nodes[@]}"; do
        open_fixture "$node" fixture
        for call in fsync unlink; do
            for ((number = 1; ; number += 1 + number / 8)); do
                extract_fixture
                import_until $call $number || break
                if [[ $call == fsync ]]; then
                    umount "$fixture_root"
                    discard_unflushed_writes fixture
                    mount --bind fixture "$fixture_root"
                fi
                expect_same_state "$call $number of $node"
            done
            ((number > 3)) || fail "strace ended no import of $node at $call"
        done
        close_fixture
    done
}

test_import_waits_for_a_writable_disk() {
    local node free_kib
    mkdir scarce && mount -t tmpfs -o size=32M tmpfs scarce
    for node in "${upgraded_nodes[@]}"; do
        open_fixture "$node" scarce
        for free_kib in 0 4 12 read-only; do
            extract_fixture
            if [[ $free_kib == read-only ]]; then
                mount -o remount,ro scarce
            else
                fill_disk scarce
                truncate --size "-${free_kib}K" scarce/filler
            fi
            rm -f upgraded.backup
            if ! run_quietly upgraded backup export upgraded.backup --backup-passphrase-file scarce/passphrase.txt; then
                grep -qiE 'space|read-only' output || fail "the cause is not named: $(<output)"
            fi
            # An earlier release would run with an identity of version 1, and not update the database.
            [[ ! -s upgraded/data/state.vesna || $(head --bytes 8 upgraded/data/identity.vesna) == $'vesna-D\2' ]] ||
                fail "the earlier release accepts the imported directory of $node"
            mount -o remount,rw scarce
            rm -f scarce/filler
            expect_same_state "$free_kib KiB of $node"
        done
        close_fixture
    done
}
