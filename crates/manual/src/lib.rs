//! Reads `README.md` and `docs/` for tests. `crates/cli/tests/cli/manual` runs their examples.

mod options;

use std::io;
use std::path::{Path, PathBuf};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};

pub use self::options::Program;

/// Returns the path of `name` among the outside data sets that `docs/internals/testing.md`
/// describes.
///
/// # Panics
///
/// If `ANABRANCH_TEST_DATA` is not set.
pub fn get_data_set_path(name: &str) -> PathBuf {
    Path::new(&std::env::var_os("ANABRANCH_TEST_DATA").expect("ANABRANCH_TEST_DATA is not set"))
        .join(name)
}

/// One Markdown file.
pub struct Page {
    /// The path from the root of the repository.
    pub path: PathBuf,
    /// The code blocks and code spans, in order.
    pub snippets: Vec<Snippet>,
    anchors: Vec<String>,
    /// The line number and the destination of each link and image.
    links: Vec<(usize, String)>,
}

/// A code block or a code span.
pub struct Snippet {
    /// `PATH:LINE`.
    pub location: String,
    /// The words after the opening fence of a block, or `None` for a span.
    pub info: Option<String>,
    /// The code.
    pub text: String,
}

fn get_repository_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Returns `README.md`, and then all other pages of the manual.
pub fn read_pages() -> io::Result<Vec<Page>> {
    let mut paths =
        Vec::from(["README.md", "CHANGELOG.md", "crates/fleet/README.md"].map(PathBuf::from));
    for directory in ["docs", "docs/internals"].map(Path::new) {
        for entry in get_repository_directory().join(directory).read_dir()? {
            paths.push(directory.join(entry?.file_name()));
        }
    }
    paths.iter().filter(|path| is_markdown(path)).map(|path| Page::read(path)).collect()
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

/// Returns the anchor that GitHub gives to `heading`.
fn create_anchor(heading: &str) -> String {
    let is_removed = |character: char| !character.is_alphanumeric() && !"-_ ".contains(character);
    heading.to_lowercase().replace(is_removed, "").replace(' ', "-")
}

impl Page {
    fn read(path: &Path) -> io::Result<Self> {
        Ok(Self::parse(path, &std::fs::read_to_string(get_repository_directory().join(path))?))
    }

    /// Parses `markdown` as the contents of the file at `path`.
    pub fn parse(path: &Path, markdown: &str) -> Self {
        let (mut snippets, mut anchors, mut links) = (Vec::new(), Vec::new(), Vec::new());
        let (mut text, mut info) = (String::new(), String::new());
        for (event, range) in Parser::new_ext(markdown, Options::ENABLE_TABLES).into_offset_iter() {
            let get_line_number = || markdown[..range.start].matches('\n').count() + 1;
            let get_location = || format!("{}:{}", path.display(), get_line_number());
            match event {
                Event::Start(Tag::Heading { .. }) => text.clear(),
                Event::End(TagEnd::Heading(_)) => anchors.push(create_anchor(&text)),
                Event::Start(Tag::CodeBlock(kind)) => {
                    text.clear();
                    if let CodeBlockKind::Fenced(words) = kind {
                        info = words.into_string();
                    }
                }
                Event::End(TagEnd::CodeBlock) => {
                    let info = Some(std::mem::take(&mut info));
                    snippets.push(Snippet { location: get_location(), info, text: text.clone() });
                }
                Event::Text(part) => text += &part,
                Event::Code(code) => {
                    text += &code;
                    let text = code.into_string();
                    snippets.push(Snippet { location: get_location(), info: None, text });
                }
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    links.push((get_line_number(), dest_url.into_string()));
                }
                _ => {}
            }
        }
        Self { path: path.to_owned(), snippets, anchors, links }
    }

    /// Returns a message for each relative link whose file or heading does not exist.
    pub fn find_broken_links(&self) -> Vec<String> {
        (self.links.iter())
            .filter(|(_, destination)| !destination.contains("://") && !self.can_reach(destination))
            .map(|(line_number, destination)| {
                format!("{}:{line_number}: {destination} does not exist", self.path.display())
            })
            .collect()
    }

    fn can_reach(&self, destination: &str) -> bool {
        let (file, anchor) = destination.split_once('#').unwrap_or((destination, ""));
        let path = if file.is_empty() { self.path.clone() } else { self.path.with_file_name(file) };
        if anchor.is_empty() || !is_markdown(&path) {
            return get_repository_directory().join(path).exists();
        }
        Self::read(&path).is_ok_and(|page| page.anchors.iter().any(|known| known == anchor))
    }
}
