export const LOCAL = {
  "local.address": "Enter address",
  "local.addressTitle": "The address of {name}",
  "local.addressLabel": "Address",
  "local.addressHint":
    "Your friend sees it in this same dialog, or in Settings. It is enough that one of you enters it. An empty address erases the last one.",
  "local.ownAddresses": "Your own addresses: {addresses}",
  "local.connect": "Connect",
  "local.heading": "Friends on this network",
  "local.off":
    "Without the internet, Vesna can look for the friends who use the same Wi-Fi or cable.",
  "local.idle": "Vesna looks for friends on this network for 10 minutes after each start.",
  "local.running": "Looking for 10 minutes. Your friends must turn this on in that time too.",
  "local.other_network": "Not looking, since this is not the network on which you turned it on.",
  "local.enable": "Look for friends here",
  "local.warning":
    "Others on this network can then see that you run Vesna, but not who your friends are. It looks for 10 minutes, now and after each start, and never on another network.",
  "local.start": "Turn on",
  "local.repeat": "Look again",
  "local.disable": "Turn off",

  "error.invalid_friend_address":
    "“{address}” is not an address with a port, such as 192.168.1.7:20000.",
  "error.discovery_off": "Looking for friends on the local network is turned off.",
  "error.discovery_with_proxy":
    "Looking for friends on the local network would bypass the proxy. Turn one of the two off.",
  "error.discovery_without_network":
    "This computer was on no local network when you turned this on. Connect it, and turn this off and on.",
  "error.discovery_elsewhere": "This is not the network on which you turned this on.",
};
