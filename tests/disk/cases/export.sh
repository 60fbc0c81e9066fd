# shellcheck shell=bash
# A signed collection on a removable disk that is full, has exFAT, or is unplugged.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

# Signs the directory `series` at the source, starts the node `listener`, and sets `link`.
sign_series() {
    run_quietly source share add series
    link=$(run_command source collection create series --sign --title 'News: "1/2"?' 2>/dev/null)
    run_quietly listener init --listen 127.0.0.1:0
    start_node listener
}

expect_message() { grep -qF "$1" output || fail "expected '$1', got: $(<output)"; }
list_hashes() { find "$1" -type f -name '*.mp3' -exec b3sum --no-names {} + | sort; }

expect_import() {
    run_quietly listener collection import stick --output imported || fail "import: $(<output)"
    [[ $(list_hashes imported) == "$(list_hashes series)" ]] || fail "the import has other content"
}

test_export_takes_names_that_exfat_refuses() {
    local name
    mkdir -p 'series/a' 'series/A' 'series/con.' stick
    for name in a/1 A/1 con./nul 'Что? Где: "когда"' Same same "$(printf 'я%.0s' {1..125})"; do
        echo "$name" >"series/$name.mp3"
    done
    sign_series
    truncate --size 16M stick.image && mkfs.exfat stick.image >/dev/null
    mount -t exfat-fuse -o loop stick.image stick 2>/dev/null
    run_quietly source collection export "$link" stick || fail "export: $(<output)"
    umount stick && mount -t exfat-fuse -o loop,ro stick.image stick 2>/dev/null
    expect_import
    umount stick
}

test_export_to_a_full_disk_keeps_the_earlier_edition() {
    mkdir series stick && mount -t tmpfs -o size=5M tmpfs stick
    head --bytes 3M /dev/urandom >series/1.mp3
    sign_series
    run_quietly source collection export "$link" stick
    head --bytes 3M /dev/urandom >series/2.mp3
    link=$(run_command source collection create series 2>/dev/null)
    ! run_quietly source collection export "$link" stick || fail "the export fits"
    expect_message 'needs 2 MB more free space'
    mv series/2.mp3 .
    expect_import
}

# Starts a node on which each flush takes half a second, so that a copy can be interrupted.
start_slow_node() {
    start_node "$1" strace --daemonize --follow-forks --seccomp-bpf --output /dev/null \
        --trace fsync --inject fsync:delay_exit=500000
}

# Usage: pause_node_at NAME PATTERN COMMAND_PID. Stops the node once a path matches PATTERN.
pause_node_at() {
    until compgen -G "$2" >/dev/null; do kill -0 "$3" || fail "the command ended: $(<output)"; done
    kill -STOP "${pids[$1]}"
}

test_export_that_was_unplugged_is_refused_and_then_completed() {
    local number export_pid
    mkdir series
    for number in {1..6}; do head --bytes 10M /dev/urandom >"series/$number.mp3"; done
    sign_series
    mount_image stick 128M
    kill_node source
    start_slow_node source
    run_quietly source collection export "$link" stick &
    export_pid=$!
    pause_node_at source 'stick/*/2.mp3' $export_pid
    kill_node source
    ! wait $export_pid || fail "an interrupted export has succeeded"
    discard_unflushed_writes stick
    ! run_quietly listener collection import stick || fail "an incomplete export was imported"
    expect_message '.mp3" is missing'
    start_node source
    run_quietly source collection export "$link" stick || fail "export: $(<output)"
    discard_unflushed_writes stick
    [[ $(find stick/News* -type f | wc -l) == 7 ]] || fail "the export has other files"
    expect_import
}

test_import_that_was_unplugged_names_its_file_and_is_completed() {
    local number import_pid
    mkdir series stick && mount -t tmpfs tmpfs stick
    for number in {1..12}; do head --bytes 1M /dev/urandom >"series/$number.mp3"; done
    sign_series
    run_quietly source collection export "$link" stick
    kill_node listener
    start_slow_node listener
    run_quietly listener collection import stick --output imported &
    import_pid=$!
    pause_node_at listener 'imported/*/*.mp3' $import_pid
    mount -t tmpfs tmpfs stick
    kill -CONT "${pids[listener]}"
    ! wait $import_pid || fail "an interrupted import has succeeded"
    expect_message '.mp3" was not imported'
    umount stick
    kill_node listener
    start_node listener
    expect_import
}

test_stick_that_hangs_blocks_no_other_download_and_no_wipe() {
    mkdir series stick
    for number in {100..299}; do head --bytes 200K /dev/urandom >"series/$number.mp3"; done
    sign_series
    run_quietly listener friend accept source "$(run_command source friend invite listener 2>/dev/null)"
    wait_until run_quietly source entry add listener
    truncate --size 100M stick.image && mkfs.exfat stick.image >/dev/null
    local device driver_pid is_completed=true
    device=$(losetup --find --show stick.image)
    mount.exfat-fuse -d "$device" stick >/dev/null 2>&1 &
    driver_pid=$!
    wait_until mountpoint --quiet stick
    losetup --detach "$device"
    run_quietly source collection export "$link" stick || fail "export: $(<output)"
    run_quietly listener collection import stick --output imported &
    wait_until compgen -G 'imported/*/*.mp3' >/dev/null
    # A process that waits for a suspended driver cannot be killed, so nothing may exit here.
    kill -STOP $driver_pid
    timeout 100 "$binary" --data-dir listener/data get "$hash" --output a.ogg >/dev/null 2>&1 || is_completed=false
    curl --silent --noproxy '*' --max-time 100 --data '{}' --output output \
        --header "Authorization: Bearer $(grep -oP '"token":"\K\w+' listener/data/api.json)" \
        "http://$(grep -oP '"address":"\K[^"]+' listener/data/api.json)/api/wipe" || true
    local remaining_names
    remaining_names=$(ls -A listener/data 2>/dev/null) || true
    kill -CONT $driver_pid
    umount --lazy stick
    $is_completed || fail "the other download waits for the stick"
    [[ -z $remaining_names ]] || fail "the wipe has left $remaining_names"
}

test_stick_that_hangs_keeps_the_wipe_from_no_download_on_another_disk() {
    mkdir stick
    create_downloader listener
    truncate --size 100M stick.image && mkfs.exfat stick.image >/dev/null
    local device driver_pid is_deleted=false
    device=$(losetup --find --show stick.image)
    mount.exfat-fuse -d "$device" stick >/dev/null 2>&1 &
    driver_pid=$!
    wait_until mountpoint --quiet stick
    losetup --detach "$device"
    run_quietly listener get "$hash" --output stick/a.ogg || fail "get: $(<output)"
    run_quietly listener get "$hash" --output b.ogg || fail "get: $(<output)"
    # A process that waits for a suspended driver cannot be killed, so nothing may exit here.
    kill -STOP $driver_pid
    # The kernel caches a file's attributes for a second.
    sleep 3
    curl --silent --noproxy '*' --max-time 100 --data '{"delete_downloads":true}' --output report \
        --header "Authorization: Bearer $(grep -oP '"token":"\K\w+' listener/data/api.json)" \
        "http://$(grep -oP '"address":"\K[^"]+' listener/data/api.json)/api/wipe" || true
    [[ -e b.ogg ]] || is_deleted=true
    kill -CONT $driver_pid
    umount --lazy stick
    $is_deleted || fail "the download on the healthy disk remains"
    grep --quiet 'stick/a.ogg","reason":"download_disk_absent' report || fail "the report is $(<report)"
}
