export const DEVICES = {
  "devices.title": "Phones and podcast apps",
  "devices.state.off":
    "Off. Turn it on to listen on a phone or in a podcast app, on the same network as this computer.",
  "devices.state.listening": "On. Devices on this network connect to {address}.",
  "devices.state.other_network":
    "Closed: this computer is on another network, or no longer has the address {address}.",
  "devices.state.locked": "Closed while Vesna is locked.",
  "devices.state.port_unavailable":
    "Another program has the port of {address}, or that of the unencrypted feeds. Vesna keeps trying.",
  "devices.turnOn": "Turn on for this network",
  "devices.turnOff": "Turn off device access",
  "devices.address": "This computer’s address",
  "devices.addressHint":
    "Choose the one of your home network. If it changes, each device must be paired again, so reserve it in your router.",
  "devices.noAddress": "This computer has no private address. Connect it to your home network.",
  "devices.listenWarning":
    "Others on this network can then tell that Vesna runs here. On any other network, access stays closed.",
  "devices.pair": "Pair a phone",
  "devices.name": "Name",
  "devices.pairHint":
    "It can search, browse, download, and see and play all your downloads. It cannot list or change your friends, library or settings, and does not find what only this computer shares.",
  "devices.pairSteps": "Scan this code with the phone’s camera. It works once, within 10 minutes.",
  "devices.qr": "The address as a QR code",
  "devices.certificate":
    "Whenever a device warns of the certificate, go on only if its SHA-256 fingerprint is {fingerprint}.",
  "devices.addFeed": "Add a podcast feed",
  "devices.noFollows": "Follow a programme first: open its link and press “Follow”.",
  "devices.programme": "Programme",
  "devices.programmeHint": "The feed has only its episodes that this computer has downloaded.",
  "devices.transport": "Connection",
  "devices.transportHint":
    "Most podcast apps refuse Vesna’s certificate, and need the unencrypted one.",
  "devices.encrypted": "Encrypted",
  "devices.plain": "Unencrypted",
  "devices.plainWarning":
    "This feed is not encrypted. Others on this network can read its address, its titles and its audio, and can change them. On another network, the app still sends this address to whoever has the same IP there.",
  "devices.feedSteps": "Add this address to the podcast app. It is not shown again.",
  "devices.row.pairing": "Waiting to be paired",
  "devices.row.expired": "Its code has expired",
  "devices.row.paired": "Paired",
  "devices.row.feed": "Podcast feed",
  "devices.row.plainFeed": "Podcast feed, unencrypted",
  "devices.remove": "End access",
  "devices.removeTitle": "End the access of {name}?",
  "devices.removeText": "It ends at once. What the device has saved stays there.",
  "devices.unpaired": "This device is not paired",
  "devices.unpairedText":
    "A code works once, within 10 minutes. On the computer, open Vesna’s settings and press “Pair a phone”.",
  "devices.closed": "The computer does not answer",
  "devices.closedText":
    "Vesna must be running and unlocked there, and both must be on the network where access was turned on.",
  "devices.downloadUnavailable": "This file cannot be played. Vesna on the computer shows why.",
  "devices.retracted": "Retracted: the newest edition does not have this file.",
  "error.device_address_invalid":
    "{address} is not a private IPv4 address of this computer, or its router does not answer.",
  "error.device_port_unavailable": "Vesna cannot use {address}: {detail}",
  "error.device_access_closed":
    "Devices cannot connect now. Turn access on for this network first.",
  "error.device_name_invalid": "The name must have 1 to {max_len} characters, on one line.",
  "error.device_name_taken": "The name {name} is in use. End its access first, or choose another.",
  "error.device_not_found": "There is no device named {name}.",
  "error.too_many_devices": "There can be at most {max_count} devices and feeds. Remove one.",
  "error.device_refused": "This did not work from this device. Try it in Vesna on the computer.",
};
