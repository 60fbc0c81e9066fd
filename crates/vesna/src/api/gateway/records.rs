//! What the user has decided about devices. The node stores it, sealed, and in no backup.

use std::net::{SocketAddrV4, TcpListener};

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use vesna_node::{LocalNetwork, StableLink, get_unix_time};

use super::error::DeviceError;
use crate::api::error::ApiError;

const MAX_DEVICE_COUNT: usize = 100;

/// The longest name of a device, in characters.
const MAX_NAME_LEN: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Records {
    pub(crate) site: Option<Site>,
    pub(crate) devices: Vec<Device>,
}

/// Where devices connect. It outlasts turning access off, since they have stored its URLs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Site {
    /// The address for TLS.
    pub(crate) address: SocketAddrV4,
    /// The address for the feeds on plain HTTP.
    pub(crate) plain_address: SocketAddrV4,
    /// The network on which access was turned on, or `None` while it is off.
    pub(crate) network: Option<LocalNetwork>,
    /// Self-signed, in DER.
    #[serde(with = "hex")]
    pub(crate) certificate: Vec<u8>,
    /// In PKCS #8.
    #[serde(with = "hex")]
    pub(crate) private_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Device {
    pub(crate) name: String,
    /// The hash of its pairing code or of its token.
    #[serde(with = "hex")]
    pub(crate) secret_hash: SecretHash,
    pub(crate) grant: Grant,
}

pub(crate) type SecretHash = [u8; blake3::OUT_LEN];

/// What a device's secret opens.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Grant {
    /// One exchange for the token of [`Self::Paired`].
    Pairing { expires_at_unix_s: u64 },
    /// The routes of [`super::scope`].
    Paired,
    /// The downloaded episodes of the followed `link`.
    Feed { link: StableLink, is_plain_http: bool },
}

impl Records {
    pub(crate) fn get_active_site(&self) -> Option<&Site> {
        self.site.as_ref().filter(|site| site.network.is_some())
    }

    pub(crate) fn find_device(&mut self, secret: &str) -> Option<&mut Device> {
        let hash = hash_secret(secret);
        self.devices.iter_mut().find(|device| device.secret_hash.ct_eq(&hash).into())
    }

    /// Adds `device`. It replaces one of its name that was never paired.
    pub(crate) fn add_device(&mut self, device: Device) -> Result<(), ApiError> {
        let count = self.devices.len();
        match self.devices.iter_mut().find(|own| own.name == device.name) {
            Some(own) if matches!(own.grant, Grant::Pairing { .. }) => *own = device,
            Some(_) => return Err(DeviceError::DeviceNameTaken { name: device.name }.into()),
            None if count < MAX_DEVICE_COUNT => self.devices.push(device),
            None => return Err(DeviceError::TooManyDevices { max_count: MAX_DEVICE_COUNT }.into()),
        }
        Ok(())
    }

    pub(crate) fn remove_device(&mut self, name: &str) -> Result<(), ApiError> {
        let index = self.devices.iter().position(|device| device.name == name.trim());
        self.devices.remove(index.ok_or(DeviceError::DeviceNotFound { name: name.to_owned() })?);
        Ok(())
    }
}

impl Site {
    /// Returns a site at `address`, in which port 0 is any free one. On the IP of `old_site`, it keeps
    /// the ports and the certificate.
    pub(crate) fn new(
        address: SocketAddrV4,
        network: LocalNetwork,
        old_site: Option<Self>,
    ) -> Result<Self, ApiError> {
        let (ip, network) = (*address.ip(), Some(network));
        if let Some(old) = old_site.filter(|old| *old.address.ip() == ip) {
            let is_kept = [0, old.address.port()].contains(&address.port());
            let address = if is_kept { old.address } else { reserve_port(address)?.0 };
            if address != old.plain_address {
                return Ok(Self { address, network, ..old });
            }
        }
        let (address, _listener) = reserve_port(address)?;
        let (plain_address, _) = reserve_port(SocketAddrV4::new(ip, 0))?;
        let (certificate, private_key) =
            generate_certificate(ip.to_string()).map_err(ApiError::io)?;
        Ok(Self { address, plain_address, network, certificate, private_key })
    }

    /// Returns the certificate's SHA-256 fingerprint, in the groups in which browsers display it.
    pub(crate) fn format_fingerprint(&self) -> String {
        let fingerprint = digest(&SHA256, &self.certificate);
        Vec::from_iter(fingerprint.as_ref().iter().map(|byte| format!("{byte:02X}"))).join(" ")
    }
}

impl Device {
    pub(crate) fn new(name: &str, secret: &str, grant: Grant) -> Result<Self, DeviceError> {
        let name = name.trim();
        if !(1..=MAX_NAME_LEN).contains(&name.chars().count()) || name.contains(char::is_control) {
            return Err(DeviceError::DeviceNameInvalid { max_len: MAX_NAME_LEN });
        }
        Ok(Self { name: name.to_owned(), secret_hash: hash_secret(secret), grant })
    }
}

impl Grant {
    pub(crate) fn is_open_pairing(&self) -> bool {
        matches!(*self, Self::Pairing { expires_at_unix_s } if get_unix_time() < expires_at_unix_s)
    }

    pub(crate) fn is_plain_feed(&self) -> bool {
        matches!(self, Self::Feed { is_plain_http: true, .. })
    }
}

pub(crate) fn hash_secret(secret: &str) -> SecretHash {
    blake3::hash(secret.as_bytes()).into()
}

/// Binds `address`, and returns it with its actual port, and the socket that holds that port.
fn reserve_port(address: SocketAddrV4) -> Result<(SocketAddrV4, TcpListener), DeviceError> {
    let bind = || {
        let listener = TcpListener::bind(address)?;
        Ok((SocketAddrV4::new(*address.ip(), listener.local_addr()?.port()), listener))
    };
    bind().map_err(|error: std::io::Error| DeviceError::DevicePortUnavailable {
        address: address.to_string(),
        detail: error.to_string(),
    })
}

/// Returns a certificate that names only `host`, and its private key.
fn generate_certificate(host: String) -> Result<(Vec<u8>, Vec<u8>), rcgen::Error> {
    let mut parameters = CertificateParams::new([host.clone()])?;
    parameters.distinguished_name.push(DnType::CommonName, host);
    parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    let key = KeyPair::generate()?;
    Ok((parameters.self_signed(&key)?.der().to_vec(), key.serialize_der()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairing_is_open_only_before_its_expiry() {
        let now = get_unix_time();
        assert!(Grant::Pairing { expires_at_unix_s: now + 600 }.is_open_pairing());
        assert!(!Grant::Pairing { expires_at_unix_s: now }.is_open_pairing());
        assert!(!Grant::Paired.is_open_pairing());
    }
}
