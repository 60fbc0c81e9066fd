# shellcheck shell=bash
# A publisher whose share is the mount point of a disk that is unplugged or damages a file.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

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

test_stop_keeps_the_copy_of_a_damaged_file() {
    local name offset file_hash
    for name in author guardian; do
        run_quietly $name init --listen 127.0.0.1:0
        start_node $name
    done
    run_quietly guardian friend accept author \
        "$(run_command author friend invite guardian 2>/dev/null)"
    wait_until run_quietly author entry add guardian
    mount_image damaged-disk 32M
    echo "the original content" | tee original.mp3 >damaged-disk/1.mp3
    run_quietly author share add damaged-disk
    run_quietly guardian mirror quota 1
    wait_until run_quietly author deposit request guardian
    wait_until run_quietly guardian deposit accept author --quota-gb 1
    wait_until has_deposit_field author '"released":{"file_count":1,'
    file_hash=$(run_command author deposit files | cut -c 1-64)

    # The device changes one byte, so the file's times stay the same.
    sync damaged-disk/1.mp3
    offset=$(grep -abo "the original content" damaged-disk.image | cut -d : -f 1)
    printf X | dd of=damaged-disk.image bs=1 seek="$offset" conv=notrunc status=none
    dd if=damaged-disk/1.mp3 iflag=nocache count=0 status=none
    ! cmp --silent original.mp3 damaged-disk/1.mp3 || fail "the file is not damaged"

    # The command is refused if a scan has found the damage first.
    if run_quietly author deposit stop; then
        wait_until has_deposit_field author '"former_custodians":[]'
    fi
    run_quietly author deposit recover "$file_hash" recovered.mp3 || fail "the copy is deleted"
    cmp original.mp3 recovered.mp3 || fail "recovered.mp3 has the wrong content"
    kill_node author
    kill_node guardian
}

test_withdrawal_keeps_the_copy_of_a_damaged_file() {
    local name offset file_hash
    for name in reporter trustee; do
        run_quietly $name init --listen 127.0.0.1:0
        start_node $name
    done
    run_quietly trustee friend accept reporter \
        "$(run_command reporter friend invite trustee 2>/dev/null)"
    wait_until run_quietly reporter entry add trustee
    mount_image withdrawn-disk 32M
    echo "the original content" | tee withdrawn-original.mp3 >withdrawn-disk/1.mp3
    echo "the intact content" >withdrawn-disk/2.mp3
    run_quietly reporter share add withdrawn-disk
    run_quietly trustee mirror quota 1
    wait_until run_quietly reporter deposit request trustee
    wait_until run_quietly trustee deposit accept reporter --quota-gb 1
    wait_until has_deposit_field reporter '"released":{"file_count":2,'
    file_hash=$(run_command reporter deposit files | grep -F 1.mp3 | cut -c 1-64)

    sync withdrawn-disk/1.mp3
    offset=$(grep -abo "the original content" withdrawn-disk.image | cut -d : -f 1)
    printf X | dd of=withdrawn-disk.image bs=1 seek="$offset" conv=notrunc status=none
    dd if=withdrawn-disk/1.mp3 iflag=nocache count=0 status=none
    ! cmp --silent withdrawn-original.mp3 withdrawn-disk/1.mp3 || fail "the file is not damaged"

    run_quietly reporter share remove withdrawn-disk
    wait_until has_deposit_field reporter '"state":"complete"'
    has_deposit_field reporter '"withheld":{"file_count":1,' || fail "expected one withheld file"
    run_quietly reporter deposit recover "$file_hash" withdrawn-recovered.mp3 ||
        fail "the copy is deleted"
    cmp withdrawn-original.mp3 withdrawn-recovered.mp3 || fail "the recovered file differs"
    kill_node reporter
    kill_node trustee
}

# Slow flushes widen each step of `publish`. Every interleaving with `deposit stop` has to pass.
test_deposit_does_not_end_under_a_publication() {
    local delay_s publish_pid path
    mkdir editor-share && echo first >editor-share/1.mp3
    run_quietly holder init --listen 127.0.0.1:0
    start_node holder
    create_sharer editor holder
    run_quietly editor collection create editor-share --sign
    kill_node editor
    start_node editor strace --daemonize --follow-forks --seccomp-bpf --output /dev/null \
        --trace fsync --inject fsync:delay_exit=40000
    for delay_s in 0.{1..7}; do
        wait_until run_quietly editor deposit request holder
        path=editor-share/$delay_s.mp3 && echo "$delay_s" >"$path"
        run_quietly editor publish "$path" --at 'in 2h' &
        publish_pid=$!
        sleep "$delay_s"
        run_quietly editor deposit stop || true
        wait $publish_pid || fail "publish: $(<output)"
        run_quietly editor share files
        has_deposit_field editor '"state":' || ! grep -qF "$path" output || fail "$path is offered"
        run_quietly editor share remove "$path"
    done
}
