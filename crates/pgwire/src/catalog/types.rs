//! The rows of `pg_type`.

use crate::extended_types::{INTERVAL_OID, VECTOR_ELEMENT_OID, VECTOR_OID};
use crate::values::WIRE_TYPES;

pub(super) struct ListedType {
    pub oid: i64,
    pub name: String,
    pub sql_name: String,
    pub length: i64,
    /// The type of its arrays, or 0.
    pub array_oid: i64,
    /// The type of its elements, or 0.
    pub element_oid: i64,
}

pub(super) fn list_types() -> impl Iterator<Item = ListedType> {
    let interval = ListedType {
        oid: INTERVAL_OID.into(),
        name: "interval".into(),
        sql_name: "interval".into(),
        length: 16,
        array_oid: 0,
        element_oid: 0,
    };
    let vector = ListedType {
        oid: VECTOR_OID.into(),
        name: "int2vector".into(),
        sql_name: "int2vector".into(),
        length: -1,
        array_oid: 0,
        element_oid: VECTOR_ELEMENT_OID.into(),
    };
    let pairs = WIRE_TYPES.into_iter().map(|it| {
        let (oid, array_oid, name, sql_name) =
            (it.oid.into(), it.array_oid.into(), it.name, it.sql_name);
        [
            ListedType {
                oid,
                name: name.into(),
                sql_name: sql_name.into(),
                length: it.length.into(),
                array_oid,
                element_oid: 0,
            },
            ListedType {
                oid: array_oid,
                name: format!("_{name}"),
                sql_name: format!("{sql_name}[]"),
                length: -1,
                array_oid: 0,
                element_oid: oid,
            },
        ]
    });
    pairs.flatten().chain([interval, vector])
}
