//! No top-level module of the protocol imports itself by way of others.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use syn::visit::Visit;

type Imports = BTreeMap<String, BTreeSet<String>>;

/// Gathers the name that follows the crate's root in each path, leaving out tests.
struct Paths {
    /// This many `super`s lead to the root.
    depth: usize,
    found: BTreeSet<String>,
}

impl Paths {
    fn note(&mut self, path: &[String]) {
        let ups = path.iter().take_while(|name| *name == "super").count();
        let root = if path[0] == "crate" { Some(1) } else { (ups == self.depth).then_some(ups) };
        self.found.extend(root.and_then(|root| path.get(root)).cloned());
    }
}

fn leaves(tree: &syn::UseTree, above: &[String]) -> Vec<Vec<String>> {
    let with = |name: String| [above, &[name]].concat();
    match tree {
        syn::UseTree::Path(path) => leaves(&path.tree, &with(path.ident.to_string())),
        syn::UseTree::Group(group) => group.items.iter().flat_map(|tree| leaves(tree, above)).collect(),
        syn::UseTree::Name(name) => vec![with(name.ident.to_string())],
        syn::UseTree::Rename(name) => vec![with(name.rename.to_string())],
        syn::UseTree::Glob(_) => vec![with("*".into())],
    }
}

fn is_for_tests(module: &syn::ItemMod) -> bool {
    module.attrs.iter().any(|attribute| attribute.path().is_ident("cfg"))
}

impl Visit<'_> for Paths {
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}

    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        leaves(&item.tree, &[]).iter().for_each(|path| self.note(path));
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        self.note(&path.segments.iter().map(|segment| segment.ident.to_string()).collect::<Vec<_>>());
        syn::visit::visit_path(self, path);
    }
}

fn parse(module: &Path) -> syn::File {
    let text = fs::read_to_string(module.with_extension("rs"))
        .or_else(|_| fs::read_to_string(module.join("mod.rs")));
    syn::parse_file(&text.unwrap()).unwrap()
}

fn children(file: &syn::File) -> impl Iterator<Item = String> {
    file.items.iter().filter_map(|item| match item {
        syn::Item::Mod(module) if module.content.is_none() && !is_for_tests(module) => {
            Some(module.ident.to_string())
        }
        _ => None,
    })
}

fn names_used(module: &Path, depth: usize) -> BTreeSet<String> {
    let (file, mut paths) = (parse(module), Paths { depth, found: BTreeSet::new() });
    paths.visit_file(&file);
    children(&file).flat_map(|child| names_used(&module.join(child), depth + 1)).chain(paths.found).collect()
}

fn imports() -> Imports {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = parse(&source.join("lib"));
    let mut homes: BTreeMap<_, _> = children(&root).map(|module| (module.clone(), module)).collect();
    for item in &root.items {
        let syn::Item::Use(item) = item else { continue };
        for path in leaves(&item.tree, &[]) {
            let (module, name) = (&path[0], &path[path.len() - 1]);
            let names = match (name.as_str(), module.strip_prefix("tidegate_")) {
                ("*", Some(lower)) => words(&source.join("../..").join(lower).join("src").join(&path[1])),
                ("*", None) => words(&source.join(module)),
                _ => vec![name.clone()],
            };
            homes.extend(names.into_iter().map(|name| (name, module.clone())));
        }
    }
    let imports_of = |module: String| {
        let used = names_used(&source.join(&module), 1);
        let home =
            |name| homes.get(name).unwrap_or_else(|| panic!("{module} uses {name}, of no module")).clone();
        let others = used.iter().map(home).filter(|home| *home != module).collect();
        (module, others)
    };
    children(&root).map(imports_of).collect()
}

/// The names that a module defines, also by a macro that is given one.
fn words(module: &Path) -> Vec<String> {
    let names = |item: syn::Item| match item {
        syn::Item::Const(item) => vec![item.ident.to_string()],
        syn::Item::Enum(item) => vec![item.ident.to_string()],
        syn::Item::Fn(item) => vec![item.sig.ident.to_string()],
        syn::Item::Struct(item) => vec![item.ident.to_string()],
        syn::Item::Trait(item) => vec![item.ident.to_string()],
        syn::Item::Type(item) => vec![item.ident.to_string()],
        syn::Item::Macro(item) => {
            let tokens = item.mac.tokens.into_iter().map(|token| token.to_string());
            tokens.filter(|token| token.starts_with(char::is_uppercase)).collect()
        }
        _ => Vec::new(),
    };
    parse(module).items.into_iter().flat_map(names).collect()
}

/// What is left once all that is on no circle has been peeled off, from both ends.
fn circles(mut imports: Imports) -> Imports {
    loop {
        let before = imports.clone();
        imports.values_mut().for_each(|used| used.retain(|module| before.contains_key(module)));
        imports.retain(|module, used| !used.is_empty() && before.values().any(|used| used.contains(module)));
        if imports == before {
            return imports;
        }
    }
}

#[test]
fn no_module_imports_itself_by_way_of_others() {
    assert_eq!(circles(imports()), Imports::new());
}

#[test]
fn an_import_of_the_leader_by_the_state_would_be_found() {
    let mut imports = imports();
    imports.get_mut("state").unwrap().insert("leader".into());
    assert!(circles(imports).contains_key("leader"));
}
