//! The bytes of a token's claims: those of the first release, and then a `base_oid`, an [`Extension`], that with an `admin_id`,
//! both with a `generation`, or nothing. A node rejects a token with bytes that it does not know.

use super::claims::{Claims, Extension};

/// No encoded `ObjectId` starts with this byte, so version 6 cannot mistake an extension for a `base_oid`.
const EXTENSION_TAG: u8 = 7;
const ADMIN_ID_TAG: u8 = 8;
const GENERATION_TAG: u8 = 9;

pub(super) fn encode_claims(claims: &Claims) -> Vec<u8> {
    let mut payload = Vec::new();
    match (&claims.base_oid, claims.admin_id) {
        (base_oid, admin_id) if claims.generation != 0 => {
            let fields = (claims, GENERATION_TAG, base_oid, &claims.extension, admin_id, claims.generation);
            postcard::to_extend(&fields, &mut payload)
        }
        (base_oid, Some(admin_id)) => {
            postcard::to_extend(&(claims, ADMIN_ID_TAG, base_oid, &claims.extension, admin_id), &mut payload)
        }
        (base_oid, None) if claims.extension != Extension::default() => {
            postcard::to_extend(&(claims, EXTENSION_TAG, base_oid, &claims.extension), &mut payload)
        }
        (Some(base_oid), None) => postcard::to_extend(&(claims, base_oid), &mut payload),
        (None, None) => postcard::to_extend(claims, &mut payload),
    }
    .expect("encoding into a vector cannot fail");
    payload
}

pub(super) fn decode_claims(payload: &[u8]) -> Option<Claims> {
    let (mut claims, rest) = postcard::take_from_bytes::<Claims>(payload).ok()?;
    match rest {
        [] => {}
        [EXTENSION_TAG, rest @ ..] => {
            (claims.base_oid, claims.extension) = postcard::from_bytes_exact(rest).ok()?;
        }
        [ADMIN_ID_TAG, rest @ ..] => {
            let (base_oid, extension, admin_id) = postcard::from_bytes_exact(rest).ok()?;
            (claims.base_oid, claims.extension, claims.admin_id) = (base_oid, extension, Some(admin_id));
        }
        [GENERATION_TAG, rest @ ..] => {
            (claims.base_oid, claims.extension, claims.admin_id, claims.generation) =
                postcard::from_bytes_exact(rest).ok()?;
        }
        _ => claims.base_oid = Some(postcard::from_bytes_exact(rest).ok()?),
    }
    Some(claims)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use refquorum_types::{ObjectId, Subject};

    use super::*;
    use crate::token::Grant;

    #[test]
    fn encodes_an_admin_id_so_that_version_7_rejects_it() {
        let base_oids = [None, Some(ObjectId::from([7; 20]))];
        for (base_oid, generation) in base_oids.into_iter().flat_map(|oid| [(oid, 0), (oid, u64::MAX)]) {
            let mut claims = Claims::new(Grant::Admin, Duration::MAX, SystemTime::now(), None);
            (claims.base_oid, claims.admin_id, claims.generation) = (base_oid, Some(u128::MAX), generation);
            let payload = encode_claims(&claims);
            let (_, rest) = postcard::take_from_bytes::<Claims>(&payload).unwrap();
            assert!(rest[0] != EXTENSION_TAG && postcard::from_bytes_exact::<ObjectId>(rest).is_err());
            assert_eq!(decode_claims(&payload), Some(claims));
        }
    }

    #[test]
    fn encodes_an_extension_so_that_version_6_rejects_it() {
        for (length, has_base) in (0..=128).flat_map(|length| [(length, false), (length, true)]) {
            let mut claims = Claims::new(Grant::Admin, Duration::MAX, SystemTime::now(), None);
            claims.base_oid = has_base.then(|| ObjectId::from([7; 20]));
            claims.extension.subject = Subject::parse_str(&"a".repeat(length)).ok();
            let payload = encode_claims(&claims);
            let is_version_6 = postcard::from_bytes_exact::<Claims>(&payload).is_ok()
                || postcard::from_bytes_exact::<(Claims, ObjectId)>(&payload).is_ok();
            assert_eq!((is_version_6, decode_claims(&payload)), (length == 0, Some(claims)));
        }
    }
}
