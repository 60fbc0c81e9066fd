# shellcheck shell=bash
# Downloads on disks that lose power, are unmounted or are nearly full.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

test_reported_bytes_survive_a_power_loss() {
    mount_image progress 128M
    create_downloader progress
    kill_node progress
    sed --in-place '/^download_limit_kbit/d; 1i download_limit_kbit = 16000' progress/data/config.toml
    sync --file-system progress
    start_node progress
    request_download progress "$root/progress/a.ogg"
    wait_until has_verified progress 1000000
    local reported_bytes
    reported_bytes=$(get_verified_bytes progress)
    kill_node progress
    discard_unflushed_writes progress
    # With the source paused, the count can only come from the disk.
    kill -STOP "${pids[source]}"
    start_node progress
    wait_until has_verified progress "$reported_bytes"
    kill -CONT "${pids[source]}"
    kill_node progress
}

has_ended() { run_command "$1" download list --json | grep -qE '"state":"(completed|failed)"'; }

test_download_is_not_saved_below_an_unmounted_disk() {
    mkdir usb_disk mount_point && mount -t tmpfs tmpfs usb_disk && mkdir usb_disk/radio
    mount --bind usb_disk mount_point
    create_downloader detached
    kill -STOP "${pids[source]}"
    until has_download_field detached '"id":1'; do
        request_download detached "$root/mount_point/radio"
    done
    umount mount_point
    kill -CONT "${pids[source]}"
    wait_until has_ended detached
    [[ -z $(ls -A mount_point) ]] || fail "the file was saved below the mount point"
    has_download_field detached output_disk_absent || fail "the absent disk is not reported"
    mount --bind usb_disk mount_point
    run_quietly detached download resume 1
    expect_completion detached usb_disk/radio/recording.ogg
    umount mount_point
    if run_quietly detached get "$hash" --output "$root/mount_point/radio/later/"; then
        fail "a request for the absent disk was completed"
    fi
    grep -qF "is absent" output || fail "a request for the absent disk was not refused"
    kill_node detached
}

test_download_directory_needs_its_disk_without_any_record() {
    mkdir vault_disk vault && mount -t tmpfs tmpfs vault_disk && mkdir vault_disk/radio
    mount --bind vault_disk vault
    create_downloader vaulted
    kill -STOP "${pids[source]}"
    until has_download_field vaulted '"id":1'; do
        timeout 1 "$binary" --data-dir vaulted/data get "$hash" >/dev/null 2>&1 || true
    done
    kill_node vaulted
    sed -i "/download_directory =/d; 1i download_directory = \"$root/vault/radio\"" vaulted/data/config.toml
    start_node vaulted
    run_quietly vaulted download list
    kill_node vaulted
    umount vault
    start_node vaulted
    kill -CONT "${pids[source]}"
    wait_until has_ended vaulted
    has_download_field vaulted output_disk_absent || fail "the waiting request ignores the absent disk"
    run_quietly vaulted download cancel 1
    if run_quietly vaulted get "$hash"; then fail "a request for the absent disk was completed"; fi
    grep -qF "is absent" output || fail "a request for the absent disk was not refused"
    [[ -z $(ls -A vault) ]] || fail "something was created below the mount point"
    mount --bind vault_disk vault
    run_quietly vaulted get "$hash"
    expect_completion vaulted vault_disk/radio/recording.ogg
}

test_output_needs_the_disk_of_a_waiting_request() {
    mkdir awaited_disk awaited && mount -t tmpfs tmpfs awaited_disk && mkdir awaited_disk/radio
    mount --bind awaited_disk awaited
    create_downloader awaiting
    kill -STOP "${pids[source]}"
    until has_download_field awaiting '"id":1'; do request_download awaiting "$root/awaited/radio"; done
    run_quietly awaiting download pause 1
    umount awaited
    kill -CONT "${pids[source]}"
    run_quietly awaiting get "$hash" --output "$root/awaited/radio/later/" || true
    [[ -z $(ls -A awaited) ]] || fail "the file was saved below the mount point"
}

test_wipe_goes_on_after_a_read_only_disk() {
    create_downloader sealed
    request_download sealed "$root/sealed/a.ogg"
    wait_until has_verified sealed 1
    kill_node sealed
    mkdir -p sealed/data/{deposits,trees} && mount -t tmpfs tmpfs sealed/data/deposits
    mkdir sealed/data/deposits/1 && touch "sealed/data/deposits/1/$hash" "sealed/data/trees/$hash"
    mount -o remount,ro sealed/data/deposits
    if run_quietly sealed wipe --yes; then fail "the wipe hides the files that remain"; fi
    grep -qF deposits output || fail "the read-only disk is not named: $(<output)"
    [[ ! -e sealed/data/partial && ! -e sealed/data/trees ]] || fail "files remain on the writable disk"
}

test_full_destination_blocks_no_other() {
    mkdir tiny && mount -t tmpfs -o size=1M tmpfs tiny
    create_downloader blocked
    request_download blocked "$root/tiny/a.ogg"
    wait_until has_download_field blocked '"stall":"disk_full"'
    request_download blocked "$root/blocked/a.ogg"
    expect_completion blocked blocked/a.ogg
    kill_node blocked
}

has_completed_files() {
    run_command "$1" download list --json | grep -qE "\"completed_file_count\":[$2-9]"
}

test_encrypted_downloads_leave_space_for_their_copies() {
    mkdir sealed lectures && mount -t tmpfs -o size=60M tmpfs sealed
    for number in {1..4}; do head --bytes 18000000 /dev/urandom >"lectures/$number.ogg"; done
    echo "five words for a test" >sealed.passphrase
    VESNA_PASSPHRASE_FILE=$root/sealed.passphrase create_downloader sealed
    run_quietly source share add lectures
    local link
    link=$(run_command source collection create lectures --title Lectures 2>/dev/null)
    until has_download_field sealed '"id":1'; do hash=$link request_download sealed "$root/sealed/out/"; done
    # One at a time, two files fit with the decrypted copy of the second.
    wait_until has_completed_files sealed 2
    run_quietly source share remove lectures
    kill_node sealed
}

test_import_from_a_deposit_waits_for_space() {
    mount_image importer 400M
    create_mirror importer
    mkdir originator-share && head --bytes 4M /dev/urandom >originator-share/a.mp3
    create_depositor originator importer
    wait_until has_deposit_field originator '"released":{"file_count":1'
    local hash
    hash=$(run_command originator share files --json | grep -oP '"hash":"\K\w+')
    head --bytes 2M /dev/zero >importer/reserve
    fill_disk importer
    rm importer/reserve && sync --file-system importer
    until has_download_field importer '"id":1'; do
        request_download importer "$root/imported.mp3"
    done
    wait_until has_download_field importer '"disk_full"'
    rm importer/filler
    wait_until has_download_field importer '"state":"completed"'
    cmp originator-share/a.mp3 imported.mp3 || fail "the imported file has the wrong content"
    kill_node originator
    kill_node importer
    umount importer && rm importer.image
}

# Usage: fetch_to_exfat NAME. Saves NAME-disk/radio/a.ogg, stops the node, and lets the clock advance.
fetch_to_exfat() {
    start_on_exfat "$1"
    run_quietly "$1" friend accept source "$(run_command source friend invite "$1" 2>/dev/null)"
    wait_until run_quietly source entry add "$1"
    mkdir "$1-share" && echo "$1" >"$1-share/a.ogg"
    run_quietly source share add "$1-share"
    run_quietly "$1" get --wait --output "$root/$1-disk/" \
        "$(run_command source collection create "$1-share" --title radio 2>/dev/null)"
    run_quietly source share remove "$1-share"
    kill_node "$1"
    sleep 5
}

test_directory_that_was_copied_back_to_exfat_is_wiped() {
    fetch_to_exfat recopied
    mv recopied-disk/radio recopied-backup
    cp --recursive --preserve=timestamps recopied-backup recopied-disk/radio
    run_quietly recopied wipe --yes --downloads || fail "the wipe failed: $(<output)"
    [[ ! -e recopied-disk/radio ]] || fail "the download remains"
    umount recopied-disk
}

test_original_that_has_replaced_a_download_on_exfat_is_kept() {
    echo overwritten >overwritten.ogg && touch --date '1 minute ago' overwritten.ogg
    fetch_to_exfat overwritten
    mv overwritten.ogg overwritten-disk/radio/a.ogg
    expect_incomplete_wipe overwritten "a.ogg (it may be your own file)"
    [[ -e overwritten-disk/radio/a.ogg ]] || fail "the original is deleted"
    umount overwritten-disk
}

test_long_names_are_shortened_on_encfs() {
    mkdir encfs-store encfs-disk
    encfs --standard --extpass 'echo passphrase' "$root/encfs-store" "$root/encfs-disk" >/dev/null
    create_downloader shortened
    local name link
    name=$(printf 'я%.0s' {1..120})
    mkdir -p "shortened-share/$name" && echo shortened >"shortened-share/$name/$name.ogg"
    run_quietly source share add shortened-share
    link=$(run_command source collection create shortened-share --title Series 2>/dev/null)
    for _ in 1 2; do
        run_quietly shortened get --wait "$link" --output "$root/encfs-disk/" || fail "$(<output)"
    done
    [[ $(cat encfs-disk/*/*/*.ogg) == shortened ]] || fail "the file is not saved exactly once"
    run_quietly source share remove shortened-share
    kill_node shortened
    umount encfs-disk
}

test_download_inherits_the_group_and_the_acl_of_its_directory() {
    mount_image inheriting 128M
    create_downloader inheriting
    mkdir inheriting/{group,acl}
    chgrp 100 inheriting/group && chmod g+s inheriting/group
    setfacl --default --modify user:1000:r inheriting/acl
    for directory in inheriting/{group,acl}; do
        run_quietly inheriting get --wait "$hash" --output "$root/$directory/a.ogg"
        touch "$directory"/new.ogg
        [[ $(getfacl "$directory"/a.ogg | tail -n +2) == "$(getfacl "$directory"/new.ogg | tail -n +2)" ]] ||
            fail "the download in $directory has other access than a new file"
        run_quietly inheriting download delete "$(get_last_id inheriting)"
    done
    kill_node inheriting
    umount inheriting && rm inheriting.image
}

get_last_id() { run_command "$1" download list --json | grep -oP '"id":\K\d+' | tail -n 1; }

test_completed_download_keeps_its_record_through_a_power_loss() {
    mount_image recorded 128M
    create_downloader recorded
    sync --file-system recorded
    run_quietly recorded get --wait "$hash" --output "$root/recorded/saved/"
    cut_power recorded
    expect_completion recorded recorded/saved/*
    run_quietly recorded download delete "$(get_last_id recorded)" || fail "$(<output)"
    cut_power recorded
    [[ -z $(ls -A recorded/saved) ]] || fail "the deleted file has returned"
    run_quietly recorded wipe --yes --downloads || fail "a record has returned: $(<output)"
    kill_node recorded
    umount recorded && rm recorded.image
}

test_wipe_names_an_unmounted_subdirectory() {
    create_downloader unmounted
    mkdir -p unmounted/data/{partial,trees}
    mount -t tmpfs tmpfs unmounted/data/partial && mount -t tmpfs tmpfs unmounted/data/trees
    run_quietly unmounted stop
    kill_node unmounted
    umount unmounted/data/partial
    if run_quietly unmounted wipe --yes; then fail "the wipe ignores the unmounted disk"; fi
    grep -qF "data/partial (its disk" output || fail "the unmounted disk is not named"
    grep -qF "data/trees (unmount its disk" output || fail "the mounted disk is not named"
    umount unmounted/data/trees
}

# Usage: expect_incomplete_wipe NAME MESSAGE
expect_incomplete_wipe() {
    local exit_code=0
    run_quietly "$1" wipe --yes --downloads || exit_code=$?
    ((exit_code == 1)) || fail "the wipe's status is $exit_code: $(<output)"
    grep -qF "$2" output || fail "the wipe does not print '$2': $(<output)"
}

test_original_with_the_inode_of_a_download_is_kept() {
    # Inodes of 128 bytes have no creation time.
    truncate --size 128M reused.image && mkfs.ext4 -q -I 128 reused.image >/dev/null 2>&1
    mkdir reused-disk && mount -o loop reused.image reused-disk
    create_downloader reused
    run_quietly reused get --wait "$hash" --output "$root/reused-disk/a.ogg"
    kill_node reused
    local inode
    inode=$(stat --format %i reused-disk/a.ogg)
    rm reused-disk/a.ogg
    cp source/share/recording.ogg reused-disk/a.ogg && touch --date '400 days ago' reused-disk/a.ogg
    [[ $(stat --format %i reused-disk/a.ogg) == "$inode" ]] || fail "the inode is not reused"
    expect_incomplete_wipe reused "a.ogg (it may be your own file)"
    [[ -e reused-disk/a.ogg ]] || fail "the original is deleted"
    umount reused-disk && rm reused.image
}

# Usage: start_without_partial_disk NAME MOUNT_ARGUMENT... An earlier start has the disk.
start_without_partial_disk() {
    run_quietly "$1" init --listen 127.0.0.1:0
    mkdir -p "$1/data/partial" && mount "${@:2}" "$1/data/partial"
    start_node "$1"
    kill_node "$1"
    umount "$1/data/partial"
    start_node "$1"
}

test_wipe_names_an_unmounted_bind_mount() {
    mkdir bound-disk
    start_without_partial_disk bound --bind bound-disk
    kill_node bound
    expect_incomplete_wipe bound "data/partial (its disk"
}

test_wipe_names_a_mount_point_that_was_used_without_its_disk() {
    start_without_partial_disk covered -t tmpfs tmpfs
    kill_node covered
    mount -t tmpfs tmpfs covered/data/partial
    expect_incomplete_wipe covered "data/partial (unmount its disk"
    umount covered/data/partial
}

# Usage: cover_partial_download NAME. Stops NAME during a download, and mounts a disk over its data.
cover_partial_download() {
    create_downloader "$1"
    kill_node "$1"
    sed --in-place '/^download_limit_kbit/d; 1i download_limit_kbit = 4000' "$1/data/config.toml"
    start_node "$1"
    request_download "$1" "$root/$1/a.ogg"
    wait_until has_verified "$1" 100000
    run_quietly "$1" stop
    kill_node "$1"
    mount -t tmpfs tmpfs "$1/data/partial"
}

test_wipe_names_a_directory_that_had_files_before_its_first_mount() {
    cover_partial_download enlarged
    mkdir -p enlarged/data/mirror && mount -t tmpfs tmpfs enlarged/data/mirror
    expect_incomplete_wipe enlarged "data/partial (unmount its disk"
    grep -qF "data/mirror (unmount its disk" output || fail "a mount point is not named"
    umount enlarged/data/{partial,mirror}
}

test_wipe_empties_a_linked_disk() {
    cover_partial_download linked
    umount linked/data/partial
    mkdir linked-disk && mount -t tmpfs tmpfs linked-disk
    mv linked/data/partial/* linked-disk
    rmdir linked/data/partial && ln -s "$root/linked-disk" linked/data/partial
    start_node linked
    kill_node linked
    expect_incomplete_wipe linked "data/partial (unmount its disk"
    [[ -z $(ls -A linked-disk) ]] || fail "a partial file remains"
    umount linked-disk
}

test_wipe_names_a_linked_mount_point_that_was_used_without_its_disk() {
    cover_partial_download shadowed
    umount shadowed/data/partial
    mv shadowed/data/partial shadowed-disk && ln -s "$root/shadowed-disk" shadowed/data/partial
    start_node shadowed
    kill_node shadowed
    mount -t tmpfs tmpfs shadowed-disk
    expect_incomplete_wipe shadowed "data/partial (unmount its disk"
    umount shadowed-disk
}

test_restore_keeps_the_mount_markers() {
    start_without_partial_disk marked -t tmpfs tmpfs
    local passphrase="five words of a passphrase" address token content
    echo "$passphrase" >marked/passphrase
    run_quietly marked backup export marked/backup --backup-passphrase-file marked/passphrase
    address=$(grep -oP '"address": ?"\K[^"]+' marked/data/api.json)
    token=$(grep -oP '"token": ?"\K[^"]+' marked/data/api.json)
    content=$(od -An -v -tx1 marked/backup | tr -d ' \n')
    printf '{"passphrase":"%s","backup":{"name":"backup","content":"%s","replace_identity":true}}' \
        "$passphrase" "$content" |
        curl --silent --fail --noproxy '*' --header "Authorization: Bearer $token" --data @- \
            --header 'Content-Type: application/json' "http://$address/api/startup" >/dev/null ||
        fail "the restore failed"
    kill_node marked
    VESNA_PASSPHRASE_FILE=marked/passphrase expect_incomplete_wipe marked "data/partial (its disk"
}

test_start_refuses_a_set_up_below_a_listed_mount_point() {
    printf '%s\n' "tmpfs $root/listed\\040disk tmpfs noauto 0 0" >fstab
    mount --bind fstab /etc/fstab
    if BROWSER=true HOME=$root run_quietly "listed disk" start; then run_quietly "listed disk" stop; fi
    [[ ! -e "listed disk" ]] || fail "the absent mount point was created"
    grep -qF "is not mounted" output || fail "the absent disk is not named: $(<output)"
    mkdir "listed disk"
    if BROWSER=true HOME=$root run_quietly "listed disk" start; then run_quietly "listed disk" stop; fi
    [[ ! -e "listed disk/data" ]] || fail "a data directory was created below the mount point"
    grep -qF "is not mounted" output || fail "the absent disk is not named: $(<output)"
    mount -t tmpfs tmpfs "listed disk"
    BROWSER=true HOME=$root run_quietly "listed disk" start || fail "a set-up is refused: $(<output)"
    run_quietly "listed disk" stop
    umount --lazy "listed disk" /etc/fstab
}

test_deleted_download_leaves_no_name_after_a_power_loss() {
    mount_image seized 128M
    create_downloader seized
    # A library of this size delays the background rewrite of the cache for a minute.
    mkdir recordings && seq 10000 | split --lines 1 --additional-suffix .ogg - recordings/
    run_quietly seized share add recordings
    run_quietly seized get "$hash"
    sync --file-system seized
    run_quietly seized download delete 1
    kill_node seized
    discard_unflushed_writes seized
    ! grep --recursive --files-with-matches recording.ogg seized || fail "the name remains"
    [[ -z $(find seized -name "$hash*") ]] || fail "a file has the hash as its name"
}

test_deleted_download_leaves_no_name_on_a_full_disk() {
    mount_image packed 128M
    # Deleting a file on another disk frees no space for the rewrite of the cache.
    mount_image external 128M
    create_downloader packed
    mkdir recordings && seq 10000 | split --lines 1 --additional-suffix .ogg - recordings/
    run_quietly packed share add recordings
    run_quietly packed get "$hash" --output "$root/external/"
    wait_until grep --quiet recording.ogg packed/data/index.vesna
    sync --file-system packed
    fill_disk packed
    run_quietly packed download delete 1 || fail "Delete has failed: $(<"$root/output")"
    kill_node packed
    discard_unflushed_writes packed
    ! grep --recursive --files-with-matches recording.ogg packed || fail "the name remains"
    rm packed/filler
    start_node packed
    wait_until has_file_count packed 10000
    kill_node packed
}

test_deleted_partial_download_stays_deleted_after_a_power_loss() {
    create_downloader split
    kill_node split
    sed --in-place '/^download_limit_kbit/d; 1i download_limit_kbit = 400' split/data/config.toml
    # On the database's disk, its commit would flush the deletion too.
    mount_image partial 128M
    mkdir -p split/data/partial && mount --bind partial split/data/partial
    start_node split
    request_download split "$root/split/a.ogg"
    wait_until has_verified split 1
    run_quietly split download delete 1
    kill_node split
    umount split/data/partial
    discard_unflushed_writes partial
    [[ -z $(find partial -type f) ]] || fail "the partial download has returned"
}

test_wiped_files_stay_deleted_after_a_power_loss() {
    mount_image wiped 32M
    run_quietly wiped init --listen 127.0.0.1:0
    sync --file-system wiped
    run_quietly wiped wipe --yes
    discard_unflushed_writes wiped
    [[ ! -e wiped/data ]] || fail "the wipe has left: $(ls -A wiped/data)"
}

test_downloads_of_one_deletion_stay_deleted_on_each_disk_after_a_power_loss() {
    local disk
    create_downloader spread
    for disk in first second; do
        mount_image $disk 128M
        run_quietly spread get "$hash" --output "$root/$disk/"
        sync --file-system $disk
    done
    run_quietly spread download delete 1 2
    kill_node spread
    for disk in first second; do
        discard_unflushed_writes $disk
        [[ -z $(find $disk -type f) ]] || fail "the download on the $disk disk has returned"
    done
}
