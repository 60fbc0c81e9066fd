# shellcheck shell=bash
# Settings, new nodes and exported files after a power loss that follows their confirmation.
# shellcheck disable=SC2154 # tests/disk/run sets the variables.

test_settings_survive_a_power_loss() {
    mount_image settings 32M
    run_quietly settings init --listen 127.0.0.1:0
    start_node settings
    sync --file-system settings
    local url token
    url=http://$(grep -oP '"address": ?"\K[^"]+' settings/data/api.json)
    token=$(grep -oP '"token": ?"\K[^"]+' settings/data/api.json)
    curl --fail --silent --noproxy '*' --request PATCH --header "Authorization: Bearer $token" \
        --json '{"proxy":"127.0.0.1:9"}' "$url/api/settings" >/dev/null
    kill_node settings
    discard_unflushed_writes settings
    grep -qF 'proxy = "127.0.0.1:9"' settings/data/config.toml || fail "the proxy is lost"
    [[ -e settings/data/proxy.required ]] || fail "the proxy's marker is lost"
}

test_new_node_survives_a_power_loss() {
    echo "five words for a test" >passphrase
    mount_image created 32M
    run_quietly created init --listen 127.0.0.2:20001
    discard_unflushed_writes created
    grep -qsF 127.0.0.2:20001 created/data/config.toml || fail "the settings of init are lost"

    run_quietly created backup export created.backup --backup-passphrase-file passphrase
    mount_image imported 32M
    run_quietly imported backup import created.backup --passphrase-file passphrase \
        --listen 127.0.0.3:20002
    discard_unflushed_writes imported
    grep -qsF 127.0.0.3:20002 imported/data/config.toml || fail "the imported settings are lost"
}

test_exported_files_survive_a_power_loss() {
    echo "five words for a test" >passphrase
    mkdir programme && echo episode >programme/episode.ogg
    run_quietly exporter init --listen 127.0.0.1:0
    start_node exporter
    run_quietly exporter share add programme
    run_quietly exporter collection create programme --title Programme --sign
    mount_image stick 32M
    run_quietly exporter backup export stick/backup --backup-passphrase-file passphrase
    discard_unflushed_writes stick
    [[ -s stick/backup ]] || fail "the backup is lost"
    run_quietly exporter publisher export stick/key --key-passphrase-file passphrase
    discard_unflushed_writes stick
    [[ -s stick/key ]] || fail "the publishing key is lost"
    kill_node exporter
}

test_wipe_ends_a_node_on_a_read_only_disk() {
    mount_image aborted 32M
    run_quietly aborted init --listen 127.0.0.1:0
    start_node aborted
    kill -STOP "${pids[aborted]}"
    mount -o remount,abort aborted
    ! run_quietly aborted wipe --yes || fail "the wipe reports success"
    grep -qF "the keys may be intact" output || fail "the wipe does not name the risk: $(cat output)"
    flock --nonblock 0 <aborted/data/run.lock || fail "the node still runs"
    kill_node aborted
}

test_configuration_that_is_linked_to_a_read_only_disk_is_replaced() {
    mkdir -p linked/data read-only-store
    echo 'version = 2' >read-only-store/config.toml
    mount --bind read-only-store read-only-store
    mount -o remount,bind,ro read-only-store
    ln -s ../../read-only-store/config.toml linked/data/config.toml
    run_quietly linked init --listen 127.0.0.1:0 || fail "the setting is not saved"
    grep -q 127.0.0.1 linked/data/config.toml || fail "the setting is lost"
}
