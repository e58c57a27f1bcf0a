#!/usr/bin/env bash
# Checks on each file system that a node recognizes copies of its data directory, and nothing else as a copy.
# Usage, as root: tests/file-systems.sh PROGRAM [FIRST_PORT]
# It needs loop devices, mkfs.ext4, mkfs.xfs, mkfs.btrfs, curl and rsync.
set -euo pipefail
[[ -v HAS_MOUNT_NAMESPACE ]] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
mount -t tmpfs tmpfs /dev/shm

program=$(realpath "$1") port=${2:-4437} failure_count=0 node_pid=
directory=$(mktemp -d)
cd "$directory"
trap 'set +e; [[ -z $node_pid ]] || stop_node KILL; umount -q mount; rm -rf "$directory"' EXIT

start_node() {
  "$program" server --set "node.data_dir=$directory/mount/$data" --set "http.listen=127.0.0.1:$port" \
    --set "peer.listen=127.0.0.1:$((port + 1))" --set node.memory_budget=256MiB >log 2>&1 &
  node_pid=$!
}

wait_for_recovery() {
  until grep -q 'serving cluster_id' log; do
    kill -0 "$node_pid" || { cat log; exit 1; }
    sleep 0.05
  done
}

stop_node() {
  kill "-$1" "$node_pid"
  wait "$node_pid" 2>/dev/null || true
  node_pid=
}

mount_file_system() {
  case $file_system in
    tmpfs) mount -t tmpfs tmpfs mount ;;
    overlay) mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay mount ;;
    *) mount -o loop image mount ;;
  esac
}

# A second image takes the released loop device, so that the remount also changes the device number.
remount_file_system() {
  if [[ $file_system == tmpfs ]]; then mount -o remount mount; return; fi
  umount mount
  local device
  device=$(losetup --find --show placeholder)
  mount_file_system
  losetup --detach "$device"
}

rename_directory() { mv "mount/$data" mount/renamed && data=renamed; }
change_attributes() { chgrp -R 1 "mount/$data" && chmod -R g+rw "mount/$data"; }
back_up_directory() { tar -cSf backup.tar -C mount "$data" && cp -a "mount/$data" mount/backup; }
overwrite_in_place() { cp -a mount/backup/. "mount/$data"; }
restore_with_cp() { rm -r "mount/$data" && cp -a mount/backup "mount/$data"; }
restore_with_tar() { rm -r "mount/$data" && tar -xf backup.tar -C mount; }
snapshot_subvolume() { btrfs -q subvolume snapshot mount mount/snapshot && data=snapshot/$data; }

reboot_machine() { rm -rf /dev/shm/*; }

append_bytes() {
  local url=http://127.0.0.1:$port/v1/stream/test options=(-fsS -o /dev/null --retry 30 --retry-delay 1 --retry-all-errors)
  curl "${options[@]}" -X PUT -H 'content-type: text/plain' "$url" 2>/dev/null
  head -c "$1" /dev/zero | curl "${options[@]}" -H 'content-type: text/plain' --data-binary @- "$url" 2>/dev/null
}

initialize_node() {
  data=data
  rm -rf mount/{data,renamed,backup}
  reboot_machine
  start_node
  "$program" cluster init --groups 2 --endpoint "http://127.0.0.1:$port" >/dev/null
  append_bytes 1
}

# Kills a node that has appended since a backup, before it replaces its fingerprint.
crash_after_hot_backup() {
  initialize_node
  kill -STOP "$node_pid"
  back_up_directory
  kill -CONT "$node_pid"
  # rsync compares whole seconds.
  sleep 1
  append_bytes 1
  stop_node KILL
  cmp -s mount/{backup,data}/fingerprint || echo "The node has replaced its fingerprint since the backup." >&2
  reboot_machine
}

# Discards the file system's unsynced changes, after appends that have filled several WAL files.
lose_power() {
  initialize_node
  for _ in {1..20}; do append_bytes 900000; done
  stop_node KILL
  [[ $file_system == @(tmpfs|overlay) ]] || cp --sparse=always image image.copy
  [[ ! -f image.copy ]] || mv image.copy image
  remount_file_system
  reboot_machine
}

rename_after_reboot() { reboot_machine && rename_directory; }
hot_cp_archive() { crash_after_hot_backup && overwrite_in_place; }
hot_cp_recursive() { crash_after_hot_backup && cp -r mount/backup/. mount/data; }
hot_tar() { crash_after_hot_backup && tar -xf backup.tar -C mount; }
hot_tar_overwrite() { crash_after_hot_backup && tar --overwrite -xf backup.tar -C mount; }
hot_rsync() { crash_after_hot_backup && rsync -a --delete mount/backup/ mount/data; }
hot_rsync_inplace() { crash_after_hot_backup && rsync -a --delete --inplace mount/backup/ mount/data; }
hot_rsync_checksum() { crash_after_hot_backup && rsync -ac --delete --inplace mount/backup/ mount/data; }

# Runs the function $1, and checks whether the next start takes the directory for a copy, which $2 expects.
check_step() {
  "$1"
  : >log
  start_node
  wait_for_recovery
  stop_node KILL
  local result=ok is_copy=true
  if grep -q 'origin=Original has_other_fingerprint=false' log; then is_copy=false; fi
  [[ $is_copy == "$2" ]] || { result=FAILED; failure_count=$((failure_count + 1)); }
  printf '%-8s %-20s is_copy=%-5s %s\n' "$file_system" "$1" "$2" "$result"
}

mkdir mount lower upper work
truncate -s 1M placeholder
for file_system in ext4 xfs btrfs tmpfs overlay; do
  if [[ $file_system != @(tmpfs|overlay) ]]; then
    rm -f image
    truncate -s 2G image
    "mkfs.$file_system" -q image >/dev/null
  fi
  mount_file_system
  for step in hot_{cp_archive,cp_recursive,tar,tar_overwrite,rsync,rsync_inplace,rsync_checksum}; do check_step "$step" true; done
  check_step lose_power false
  for step in rename_after_reboot remount_file_system change_attributes back_up_directory; do check_step $step false; done
  check_step reboot_machine false
  for step in overwrite_in_place restore_with_cp restore_with_tar; do check_step $step true; done
  [[ $file_system != btrfs ]] || check_step snapshot_subvolume true
  umount mount
done
((failure_count == 0))
