//! Pins the bytes that clones must agree on. A change here is a change of the storage format.

use anabranch_table::{ColumnType, HiddenKeyGenerator, Key, KeyDeriver, TableSchema, Value};

use crate::{EVENTS, PARENTS, create_database, create_schema, write_rows};

const TIME: Value = Value::Timestamp(1_772_286_306_123_456);

#[test]
fn cells_have_pinned_encodings() {
    let cases: [(Value, &str, &str); 17] = [
        (Value::Null, "00", "01"),
        (0.into(), "19", "02"),
        ((-1).into(), "18", "0301"),
        (300.into(), "1b012c", "045802"),
        ((-257).into(), "16feff", "040102"),
        (i64::MIN.into(), "108000000000000000", "0affffffffffffffff"),
        (1.5.into(), "22bff8000000000000", "043ff8"),
        ((-2.0).into(), "223fffffffffffffff", "03c0"),
        ((-0.0).into(), "228000000000000000", "02"),
        ("".into(), "2300", "02"),
        ("a\0\x01é".into(), "236101010102c3a900", "07610001c3a9"),
        (vec![0, 255].into(), "240101ff00", "0400ff"),
        (false.into(), "25", "02"),
        (true.into(), "26", "0301"),
        (Value::Timestamp(258), "278000000000000102", "040402"),
        (Value::Json("[]".into()), "285b5d00", "045b5d"),
        (
            Value::Uuid([7; 16]),
            "2907070707070707070707070707070707",
            "1207070707070707070707070707070707",
        ),
    ];
    let mut table = TableSchema::default();
    table.add_column("cell", ColumnType::Integer).absent_value = 99.into();
    for (value, key, cell) in cases {
        assert_eq!(hex::encode(&*Key::from_values([&value])), key, "{value:?}");
        assert_eq!(hex::encode(table.encode_row(&[&value])), cell, "{value:?}");
    }
    table.add_column("second", ColumnType::Integer);
    assert_eq!(table.encode_row(&[Value::from(99), 1.into()])[..], [0, 3, 2]);
    assert!(table.encode_row(&[Value::from(99), Value::Null]).is_empty());
}

#[test]
fn content_keys_are_pinned() {
    let mut table = TableSchema::clone(&create_schema().tables[&EVENTS]);
    let derive = |table: &TableSchema, row: &[Value], ordinal| {
        let mut deriver = KeyDeriver::new(table, table.content_key.as_ref().unwrap());
        Value::Uuid(deriver.derive_uuid(row, ordinal)).to_string()
    };
    let row = [Value::Null, TIME, "closed".into(), Value::Null];
    assert_eq!(derive(&table, &row, 0), "019ca47e-e74b-8a09-9745-cb5f02c50029");
    assert_eq!(derive(&table, &row, 300), "019ca47e-e74b-8a09-9745-cb5f02c50155");
    assert_eq!(
        derive(&table, &[Value::Null, TIME, "".into()], 0),
        "019ca47e-e74b-8aa6-84f5-5bc7c7a0df82"
    );
    assert_eq!(
        derive(&table, &[Value::Null, TIME, Value::Null], 0),
        "019ca47e-e74b-8cc9-9230-b357ac79416c"
    );

    // An added column changes the key only of rows that set it.
    table.add_column("added", ColumnType::Integer);
    assert_eq!(derive(&table, &row, 0), "019ca47e-e74b-8a09-9745-cb5f02c50029");
    assert_ne!(derive(&table, &[&row[..3], &[0.into()]].concat(), 0), derive(&table, &row, 0));
    table.content_key.as_mut().unwrap().ordered_by = None;
    assert_eq!(derive(&table, &row, 0), "d21c1661-00b0-8a09-9745-cb5f02c50029");
}

#[test]
fn hidden_keys_ascend_and_differ_by_salt() {
    let mut generator = HiddenKeyGenerator::new(0x0102, b"clone");
    let keys = [(); 2].map(|()| hex::encode(generator.generate_uuid()));
    assert_eq!(keys, ["0000000000010200000000b5d61dc89a", "0000000000010200000001b5d61dc89a"]);
    assert_ne!(hex::encode(HiddenKeyGenerator::new(0x0102, b"other").generate_uuid()), keys[0]);
}

#[test]
fn root_hash_is_pinned() {
    let (context, mut snapshot) = create_database();
    let rows =
        (0..2000).map(|a| (vec![a.into(), format!("b{}", a % 7).into(), (a * a).into()], true));
    write_rows(&context, &mut snapshot, PARENTS, rows);
    let expected = "f46263c809059143ecf050e972eb235c5d1c06291c59083609ed5a82b32fdcb7";
    assert_eq!(snapshot.get_root_hash().unwrap().to_string(), expected);
}
