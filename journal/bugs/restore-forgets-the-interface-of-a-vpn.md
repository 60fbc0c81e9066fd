# After a restore on the same computer, an invite names the address behind the VPN

**Found by** an independent test of the restore.

**Symptom.** A node restored its own backup from the page. When its VPN then dropped before any friend had connected, an invite had the physical interface's public address.

**Cause.** The restore cleared [the interfaces that have carried links](invite-after-a-boot-names-the-address-behind-a-vpn.md), since a backup may be from another machine. It cleared those of the replaced state too.

**Fix.** Only the backup's are dropped, and those of a readable state stay.

**Limit.** A restore without a readable state knows no interface, as a new node does.

**Test.** `invite_after_a_restore_without_the_vpn_omits_the_hidden_interface` in `tests/nat`.
