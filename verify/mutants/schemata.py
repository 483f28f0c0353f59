"""Mutant schemata: compiles many mutants into one copy of the tree, each behind a switch that is read at run time.

A mutated function gets one more copy of its body for each mutant, so the mutant is exactly the text that
`cargo mutants` would have built. A mutated constant becomes a function.
"""

import json
import re
import subprocess
from collections import defaultdict
from pathlib import Path

SWITCH = (Path(__file__).parent / "switch.rs").read_text()
# `cargo check` does not run these lints, so a mutant that trips one would pass it and then stop the build.
ALLOWED = b"\n#![allow(unconditional_panic, arithmetic_overflow)]\n"


def write_if_changed(path, data):
    """Leaves the file's time alone if it can, so that cargo builds no more than it must."""
    if not path.exists() or path.read_bytes() != data:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)


def offsets(text, span):
    lines = text.splitlines(keepends=True)
    return [sum(map(len, lines[:end["line"] - 1])) + end["column"] - 1 for end in (span["start"], span["end"])]


def site(text, mutant):
    """Where the function's body or the constant's value starts and ends."""
    if not mutant["function"]:
        start, end = offsets(text, mutant["span"])
        return text.index("=", text.rindex("const ", 0, start)) + 1, text.index(";", end)
    start, end = offsets(text, mutant["function"]["span"])
    keyword = re.compile(r"^[^/\n]*\bfn ", re.MULTILINE).search(text, text.rfind("\n", 0, start) + 1)
    # A brace within parentheses belongs to a parameter's pattern.
    braces = (at for at in range(keyword.end(), end) if text[at] == "{")
    return next(at for at in braces if text.count("(", keyword.end(), at) == text.count(")", keyword.end(), at)), end


def marked(kind, mutants, code):
    """Comments around the code let a compiler's error be traced to these mutants."""
    return f"{{\n// Begin {kind} {' '.join(str(mutant['id']) for mutant in mutants)}\n{code}\n// End {kind}\n}}"


def switched(mutant, mutated, otherwise):
    returns = mutant["function"]["return_type"] if mutant["function"] else ""
    item = re.match(r"-> impl Iterator<Item =(.*?)>( *\+.*)?$", returns)
    mutated = f"crate::switch::yielding::<{item[1]}, _>({mutated})" if item else mutated
    condition, mutated = f"crate::switch::on({mutant['id']})", marked("mutant", [mutant], mutated)
    if item:
        # The two bodies give iterators of two types, and the function can return only one.
        pair = f"if {condition} {{ (None, Some({mutated})) }} else {{ (Some({otherwise}), None) }}"
        return f"{{ let both = {pair}; both.0.into_iter().flatten().chain(both.1.into_iter().flatten()) }}"
    return f"{{ if {condition} {mutated} else {{ {otherwise} }} }}"


def constant(text, mutant):
    return None if mutant["function"] else re.findall(r"const (\w+):", text[:site(text, mutant)[0]])[-1]


def rewrite(text, mutants):
    sites, result = defaultdict(list), text
    places = [site(text, mutant) for mutant in mutants]
    for mutant, (start, end) in zip(mutants, places):
        # A function within another that is mutated too is copied along with it.
        sites[min(place for place in places if place[0] <= start and end <= place[1])].append(mutant)
    for (start, end), here in sorted(sites.items(), reverse=True):
        body = text[start:end]
        for mutant in here:
            left, right = offsets(text, mutant["span"])
            body = switched(mutant, text[start:left] + mutant["replacement"] + text[right:end], body)
        result = result[:start] + marked("site", here, body) + result[end:]
    for name in {constant(text, mutant) for mutant in mutants} - {None}:
        result = re.sub(rf"\b{name}\b", f"{name}()", result)
        result = re.sub(rf"(?s)const {name}\(\): (.*?) =(.*?End site\n\}});", rf"fn {name}() -> \1 \2", result)
    return result


def plant(sources, tree, mutants):
    """Makes `tree` a copy of `sources`, which maps paths to contents, with `mutants` in it."""
    files = dict(sources)
    for name in {mutant["file"] for mutant in mutants}:
        files[name] = rewrite(sources[name].decode(), [it for it in mutants if it["file"] == name]).encode()
    for crate in {mutant["file"].split("/src/")[0] for mutant in mutants}:
        files[f"{crate}/src/switch.rs"] = SWITCH.encode()
        files[f"{crate}/src/lib.rs"] = files[f"{crate}/src/lib.rs"].replace(b"\n\n", ALLOWED, 1) + b"mod switch;\n"
    for stale in tree.glob("crates/**/*"):
        if stale.is_file() and str(stale.relative_to(tree)) not in files:
            stale.unlink()
    for name, data in files.items():
        write_if_changed(tree / name, data)


def blame(kind, error, sources, tree):
    """The mutants whose marks of this kind are around a compiler's error."""
    for span in sorted(error["spans"], key=lambda span: not span["is_primary"]):
        while span["expansion"]:
            span = span["expansion"]["span"]
        if span["file_name"] in sources:
            before = "\n".join((tree / span["file_name"]).read_text().splitlines()[:span["line_start"]])
            marks = re.findall(rf"^// (Begin|End) {kind}(.*)", before, re.MULTILINE)
            if marks and marks[-1][0] == "Begin":
                return map(int, marks[-1][1].split())
    return []


def blame_constants(error, sources, mutants):
    """A constant that another constant or another file uses cannot become a function."""
    names = {mutant["id"]: constant(sources[mutant["file"]].decode(), mutant) for mutant in mutants}
    return [id for id, name in names.items() if name and re.search(rf"\b{name}\b", error["rendered"])]


def rejects(sources, tree, mutants):
    """Plants the mutants, and gives a verdict and a reason for some that stop the build, or none if it is sound."""
    plant(sources, tree, mutants)
    packages = [f"--package={package}" for package in {mutant["package"] for mutant in mutants}]
    command = ["cargo", "check", "--quiet", "--message-format=json", "--features=becalm-node/sim", *packages]
    checked = subprocess.run(command, cwd=tree, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    messages = [json.loads(line).get("message") for line in checked.stdout.splitlines()]
    errors = [message for message in messages if message and message["level"] == "error"]
    # A broken constant causes errors in sound mutants, and a broken mutant causes errors around itself. So a cause is
    # looked for only when none of those before it is left.
    causes = [("cannot be switched", lambda error: blame_constants(error, sources, mutants)),
              ("does not compile", lambda error: blame("mutant", error, sources, tree)),
              ("cannot be switched", lambda error: blame("site", error, sources, tree))]
    for verdict, culprits in causes:
        if found := {id: (verdict, error["message"]) for error in reversed(errors) for id in culprits(error)}:
            return found
    if checked.returncode:
        raise SystemExit("".join(error["rendered"] for error in errors) + f"No mutant explains why {tree} is broken.")
    return {}
