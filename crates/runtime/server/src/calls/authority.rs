//! Whether a trusted certificate may sign others. The library of TLS does not ask that of a root.

use yasna::{ASN1Result, BERReader, Tag};

const KEY_USAGE: [u64; 4] = [2, 5, 29, 15];
const BASIC_CONSTRAINTS: [u64; 4] = [2, 5, 29, 19];
/// The bit `keyCertSign`, in the first byte of a key's usage.
const SIGNS_CERTIFICATES: u8 = 0x80 >> 5;

/// What a certificate says of itself, if anything.
#[derive(Default)]
struct Claims {
    is_authority: Option<bool>,
    signs_certificates: Option<bool>,
}

/// As for OpenSSL, it may if it says so in either of the two ways, and denies it in neither. A certificate of version 1
/// cannot say, and may if it is its own issuer.
pub fn is_authority(certificate: &[u8]) -> bool {
    let judge = |signed: BERReader| {
        signed.read_sequence(|fields| {
            let version = fields.read_optional(|it| it.read_tagged(Tag::context(0), |it| it.read_der()))?;
            let mut rest = Vec::new();
            while let Some(field) = fields.read_optional(|it| it.read_tagged_der())? {
                rest.push(field);
            }
            let Some(extensions) = rest.iter().find(|it| it.tag() == Tag::context(3)) else {
                return Ok(
                    version.is_none() && matches!(&rest[..], [_, _, issuer, _, subject, ..] if issuer == subject)
                );
            };
            let Claims { is_authority, signs_certificates } = claims(extensions.value())?;
            Ok(is_authority.or(signs_certificates) == Some(true) && signs_certificates != Some(false))
        })
    };
    let verdict = yasna::parse_ber(certificate, |whole| {
        whole.read_sequence(|parts| {
            let verdict = judge(parts.next())?;
            let (_algorithm, _signature) = (parts.next().read_der()?, parts.next().read_der()?);
            Ok(verdict)
        })
    });
    verdict.unwrap_or(false)
}

fn claims(extensions: &[u8]) -> ASN1Result<Claims> {
    let mut claims = Claims::default();
    let mut note = |extension: BERReader| {
        let (id, value) = extension.read_sequence(|fields| {
            let id = fields.next().read_der()?;
            let _is_critical = fields.read_optional(|it| it.read_bool())?;
            Ok((yasna::parse_ber(&id, |it| it.read_oid()).ok(), fields.next().read_bytes()?))
        })?;
        let is = |wanted: [u64; 4]| id.as_ref().is_some_and(|id| *id.components() == wanted);
        if is(BASIC_CONSTRAINTS) {
            claims.is_authority = Some(yasna::parse_ber(&value, says_authority)?);
        } else if is(KEY_USAGE) {
            let (bits, _) = yasna::parse_ber(&value, |it| it.read_bitvec_bytes())?;
            claims.signs_certificates = Some(bits.first().is_some_and(|it| it & SIGNS_CERTIFICATES != 0));
        }
        Ok(())
    };
    yasna::parse_ber(extensions, |all| all.read_sequence_of(&mut note))?;
    Ok(claims)
}

fn says_authority(constraints: BERReader) -> ASN1Result<bool> {
    constraints.read_sequence(|fields| {
        let is_authority = fields.read_optional(|it| it.read_bool())?;
        let _path_length = fields.read_optional(|it| it.read_der())?;
        Ok(is_authority == Some(true))
    })
}

#[test]
fn a_certificate_that_is_cut_short_is_no_authority() {
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let certificate = params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
    let whole: &[u8] = certificate.der();
    assert!(is_authority(whole) && (0..whole.len()).all(|length| !is_authority(&whole[..length])));
}
