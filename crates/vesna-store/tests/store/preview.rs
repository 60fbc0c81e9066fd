//! What the user is shown before anything is offered.

use std::fs;
use std::ops::ControlFlow;

use vesna_store::DisclosureKind::*;
use vesna_store::{Omission, OmissionReason, PreviewFile, PreviewItem, ShareOptions};

use crate::fixture::Fixture;

const SAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/disclosures");

fn preview_share(
    fixture: &Fixture,
    path: &str,
    options: ShareOptions,
) -> (Vec<PreviewFile>, Vec<Omission>) {
    let (mut files, mut omissions) = (Vec::new(), Vec::new());
    let preview = fixture.library().preview_share(&fixture.get_path(path), options).unwrap();
    let _ = preview.visit_items(
        || false,
        |item| {
            match item {
                PreviewItem::File(file) => files.push(file),
                PreviewItem::Omission { omission, .. } => omissions.push(omission),
                PreviewItem::Start { .. } | PreviewItem::Copies { .. } | PreviewItem::End => {}
            }
            ControlFlow::Continue(())
        },
    );
    files.sort_by(|left, right| left.path.cmp(&right.path));
    omissions.sort();
    (files, omissions)
}

#[test]
fn comments_locations_encoders_and_pictures_are_flagged() {
    let fixture = Fixture::new();
    for entry in fs::read_dir(SAMPLE_DIRECTORY).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), fixture.get_path("share").join(entry.file_name())).unwrap();
    }
    let options =
        ShareOptions { all_files: Some(true), accepts_flagged: true, ..ShareOptions::default() };
    let (files, _) = preview_share(&fixture, "share", options);
    let (location, comment, encoder) =
        ((Location, "+55.755"), (Comment, "Записал Иван"), (Encoder, "Lav"));
    assert_eq!(files.len(), 25);
    for PreviewFile { name, disclosures, .. } in files {
        let expected: &[_] = match name.split_once('.').unwrap() {
            ("clean", _) => &[],
            ("full", "wav") => &[comment, encoder],
            ("full", _) => &[location, comment, encoder],
            ("picture", "flac") => &[(Picture, ""), (Encoder, "ffmpeg")],
            ("video", "ogg" | "webm") => &[(Picture, ""), encoder],
            ("3gpp", _) => &[(Comment, "Kitchen"), (Owner, "Ivan; Olga")],
            ("quicktime", _) => &[(Owner, "Ivan")],
            ("picture" | "video", _) => &[(Picture, "")],
            ("keys", _) => &[location, (Encoder, "iPhone")],
            ("bext", _) => &[(Comment, "Кухня"), (Owner, "ZOOM H1")],
            _ => &[(Unchecked, "")],
        };
        let is_match = disclosures.len() == expected.len()
            && (disclosures.iter().zip(expected))
                .all(|(found, &(kind, text))| found.kind == kind && found.text.contains(text));
        assert!(is_match, "{name}: {disclosures:?}");
    }
}

#[test]
fn preview_offers_nothing_and_agrees_with_the_share() {
    let mut fixture = Fixture::new();
    for path in ["a.ogg", "Автор/Книга/01.ogg", "Автор/scan.jpg", "nested/b.ogg", "#recycle/c.ogg"]
    {
        fixture.write_recording(&format!("share/{path}"), 10);
    }
    fixture.index_share("share/nested");
    let (files, omissions) = preview_share(&fixture, "share", ShareOptions::default());
    assert_eq!(
        (fixture.library().list_shares().len(), fixture.store.get_totals().file_count),
        (1, 1)
    );
    assert_eq!(
        Vec::from_iter(files.iter().map(|file| &file.directory)),
        ["", "nested", "Автор/Книга"]
    );

    fixture.index_share("share");
    let offered = fixture.library().list_files("", 0, 10).files;
    let offered = offered.into_iter().map(|local| (local.path, local.file.directory));
    assert!(offered.eq(files.into_iter().map(|file| (file.path, file.directory))));
    assert_eq!(fixture.library().list_omissions(None, 0, 10).omissions, omissions);

    fixture.library().remove_share(&fixture.get_path("share/Автор/Книга")).unwrap();
    let (files, omissions) = preview_share(&fixture, "share/Автор", ShareOptions::default());
    assert_eq!((files.len(), omissions[0].reason), (0, OmissionReason::Withdrawn));
    let (files, _) = preview_share(&fixture, "share/Автор/Книга", ShareOptions::default());
    assert_eq!(files[0].directory, "Автор/Книга");
}
