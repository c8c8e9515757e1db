//! What passes between the grid and a volunteer: a request for an account, an invitation, and a new release.

use assay_api::NewAccountRequest;
use assay_commitment::Hash;
use assay_protocol::Invitation;
use assay_website::text::{check_name, check_note};

use crate::{FuzzTarget, coordinator::ROSTER, key};

/// The one request that needs no token. Text that is accepted reaches the operator's terminal, so it must have no
/// control characters, and a name must have nothing that a shell or a page would act on.
pub const SIGN_UP: FuzzTarget = FuzzTarget {
    name: "sign-up",
    seeds: || {
        let (secret, note) = (Hash([1; 32]), "I have two PCs.".into());
        let request =
            NewAccountRequest {
                secret, name: "Ada Lovelace".into(), team: Some("Команда 1".into()), note
            };
        vec![serde_json::to_vec(&request).unwrap()]
    },
    run: |input| {
        let Ok(NewAccountRequest { name, team, note, .. }) = serde_json::from_slice(input) else {
            return false;
        };
        let names = || team.iter().chain([&name]);
        if check_note(&note).is_err() || names().any(|name| check_name("name", name).is_err()) {
            return false;
        }
        let is_active =
            |letter: char| letter.is_ascii() && !letter.is_ascii_alphanumeric() && !" .-_".contains(letter);
        assert!(names().all(|name| !name.contains(is_active)));
        assert!(names().chain([&note]).all(|text| !text.contains(char::is_control)));
        true
    },
};

/// The text that a volunteer pastes. What is read from it must be written and read again as the same.
pub const INVITATION: FuzzTarget = FuzzTarget {
    name: "invitation",
    seeds: || {
        let coordinators = vec![ROSTER.notaries[0].peer.clone(); 2];
        vec![
            Invitation {
                grid_key: key(0).id(),
                permanent_address: Some("grid.test:443".into()),
                coordinators,
                secret: Hash([1; 32]),
            }
            .to_string()
            .into(),
        ]
    },
    run: |input| {
        let Ok(invitation) = String::from_utf8_lossy(input).parse::<Invitation>() else { return false };
        assert_eq!(invitation.to_string().parse::<Invitation>().unwrap(), invitation);
        true
    },
};

/// A release's checksums and their signature, from a download site, with a zero byte between them. Nothing but the
/// signed version and checksum may come of them.
pub const RELEASE: FuzzTarget = FuzzTarget {
    name: "release",
    seeds: || vec![format!("{CHECKSUM}  {PROGRAM}\n\0{SIGNATURE}").into()],
    run: |input| {
        let text = String::from_utf8_lossy(input);
        let (checksums, signature) = text.split_once('\0').unwrap_or_default();
        let Some(signed) = assay_worker::fuzzing::verify_release(PUBLIC_KEY, checksums, signature, PROGRAM)
        else {
            return false;
        };
        assert_eq!(signed, ("9.0.0".into(), Some(CHECKSUM.into())), "a forged release");
        true
    },
};

// Made by minisign, with a key that was then thrown away.
const PROGRAM: &str = "assay-linux-x86_64";
const CHECKSUM: &str = "73cb3858a687a8494ca3323053016282f3dad39d42cf62ca4e79dda2aac7d9ac";
const PUBLIC_KEY: &str = "RWS2WekK6AsI7P0k/mH56cZ2QO4CDooBo9lQEBF5KWoJTyQti5w1rSsU";
const SIGNATURE: &str = "untrusted comment: a test
RUS2WekK6AsI7FnkOqyS04mANY5NjeiL8VcnqxHRqxG+FLft4dq5y6WFg6mdsgTiqDBF8jQopVZcTa2JMmr360MPCvvnHGcycAk=
trusted comment: assay 9.0.0
sEM1m1IQKhSK3Ofby7tqVLrS/psclkBU0xgpaLhD8F8isDpBX/2Gko2WQMDhUarzXlHk9i2VM+Y4w+yaiRbxAw==
";
