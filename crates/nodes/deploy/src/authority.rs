//! The grid's private certificate authority. Its keys are ECDSA, because browsers accept no Ed25519.

use std::net::IpAddr;

use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use x509_parser::{extensions::ParsedExtension, pem::parse_x509_pem};

const NAME: &str = "assay grid authority";

pub struct Authority(KeyPair);

/// Both in PEM.
pub struct Credentials {
    pub certificate: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> Result<Self, rcgen::Error> {
        KeyPair::generate().map(Self)
    }

    pub fn from_key(pem: &str) -> Result<Self, rcgen::Error> {
        KeyPair::from_pem(pem).map(Self)
    }

    /// What [`issuer_of`] says of the certificates that it issues.
    pub fn id(&self) -> String {
        in_hex(&own_params().key_identifier(&self.0))
    }

    pub fn credentials(&self) -> Result<Credentials, rcgen::Error> {
        Ok(Credentials { certificate: own_params().self_signed(&self.0)?.pem(), key: self.0.serialize_pem() })
    }

    /// The authority's certificate for a browser, which then accepts its word for these hosts' names and addresses alone.
    ///
    /// The one for assay's clients has no such limit, so that it also holds for hosts that are added later. They call no other site.
    pub fn certificate_limited_to(&self, hosts: &[(&str, IpAddr)]) -> Result<String, rcgen::Error> {
        // A kind of name that is not listed would be without limit.
        let mut permitted_subtrees = vec![GeneralSubtree::DnsName("invalid".to_owned())];
        let alone = |ip: IpAddr| {
            GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, if ip.is_ipv4() { 32 } else { 128 }))
        };
        for &(name, ip) in hosts {
            for subtree in
                [name.parse().map_or_else(|_| GeneralSubtree::DnsName(name.to_owned()), alone), alone(ip)]
            {
                if !permitted_subtrees.contains(&subtree) {
                    permitted_subtrees.push(subtree);
                }
            }
        }
        let mut params = own_params();
        params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Firefox refuses a second certificate with the serial number of one that it has.
        params.serial_number = Some(rand::random::<u64>().into());
        Ok(params.self_signed(&self.0)?.pem())
    }

    /// A server certificate for these domain names and IP addresses. It does not expire.
    pub fn issue(&self, names: Vec<String>) -> Result<Credentials, rcgen::Error> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "assay host");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &Issuer::new(own_params(), &self.0))?;
        Ok(Credentials { certificate: certificate.pem(), key: key.serialize_pem() })
    }
}

/// The id of the key that has signed this host's certificate, if that is the authority of some grid.
pub fn issuer_of(certificate: &str) -> Option<String> {
    let (_, pem) = parse_x509_pem(certificate.as_bytes()).ok()?;
    let certificate = pem.parse_x509().ok()?;
    certificate.issuer().iter_common_name().find(|name| name.as_str().is_ok_and(|name| name == NAME))?;
    certificate.extensions().iter().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(issuer) => Some(in_hex(issuer.key_identifier.as_ref()?.0)),
        _ => None,
    })
}

fn in_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, NAME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
