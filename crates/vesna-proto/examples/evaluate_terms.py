"""Measures how often a query finds a word when it should, and when it should not.

Run from the repository's root, after
`pip install iuliia pycountry pymorphy3 pymorphy3-dicts-uk snowballstemmer wordfreq`.
"""

import argparse
import collections
import gettext
import itertools
import random
import re
import subprocess
from collections.abc import Callable, Iterable

import iuliia  # type: ignore
import pycountry
import pymorphy3  # type: ignore
import snowballstemmer  # type: ignore
import wordfreq

SCHEMAS = [
    "bgn_pcgn",
    "icao_doc_9303",
    "mosmetro",
    "telegram",
    "wikipedia",
    "yandex_maps",
    "gost_779_alt",
    "scientific",
]
COUNTRIES = ["BG", "BY", "KG", "KZ", "MK", "MN", "RS", "RU", "TJ", "UA"]
PATTERNS = {"ru": "[а-яё]{3,}", "uk": "[а-щьюяєіїґ]{3,}", "en": "[a-z]{3,}"}

Pair = tuple[str, str]
"""A query and a name."""


def run_example(name: str, lines: Iterable[str]) -> list[str]:
    command = ["cargo", "run", "-q", "-p", "vesna-proto", "--example", name]
    text = "".join(f"{line}\n" for line in lines)
    return subprocess.check_output(command, input=text, text=True).splitlines()


def extract_terms(texts: Iterable[str]) -> dict[str, list[set[str]]]:
    """Returns a map from each text to its query terms and its file terms."""
    distinct_texts = sorted(set(texts))
    lines = run_example("print_terms", distinct_texts)
    rows = ([set(part.split()) for part in line.split("\t")] for line in lines)
    return dict(zip(distinct_texts, rows, strict=True))


def select_accepted(pairs: list[Pair]) -> list[Pair]:
    verdicts = run_example("match_pairs", map("\t".join, pairs))
    return [pair for pair, verdict in zip(pairs, verdicts, strict=True) if verdict == "true"]


def print_examples(pairs: Iterable[Pair], count: int) -> None:
    candidates = sorted(pairs)
    if count:
        sample = random.Random(1).sample(candidates, min(len(candidates), count))
        print("   ", ", ".join("/".join(pair) for pair in sample))


def measure_recall(label: str, pairs: list[Pair], example_count: int) -> None:
    """Prints the share of `pairs` that the terms find, and that the searcher then accepts."""
    terms = extract_terms(itertools.chain.from_iterable(pairs))
    candidates = [(query, name) for query, name in pairs if terms[query][0] <= terms[name][1]]
    accepted = select_accepted(candidates)
    print(
        f"found, {label}: {len(accepted) / len(pairs):.1%} of {len(pairs)}"
        f" (candidates {len(candidates) / len(pairs):.1%})"
    )
    print_examples(set(pairs) - set(accepted), example_count)


def measure_confusion(
    label: str, words: list[str], is_related: Callable[[str, str], bool], example_count: int
) -> None:
    """Prints the share of `words` that find an unrelated one of them."""
    terms = extract_terms(words)
    words_by_term = collections.defaultdict(set)
    for word in words:
        for term in terms[word][1]:
            words_by_term[term].add(word)
    candidates = [
        (query, name)
        for query in words
        for name in set.intersection(*(words_by_term[term] for term in terms[query][0]))
        if not is_related(query, name)
    ]
    accepted = select_accepted(candidates)
    shares = [len({query for query, _ in pairs}) / len(words) for pairs in (accepted, candidates)]
    print(f"finds another word, {label}: {shares[0]:.1%} of {len(words)} (terms {shares[1]:.1%})")
    print_examples(accepted, example_count)


def measure_snowball(label: str, pairs: list[Pair], lemmas: list[str]) -> None:
    """Prints the figures of equal Snowball stems, the usual alternative, for comparison."""
    stem = snowballstemmer.stemmer("russian").stemWord
    recall = sum(stem(query.lower()) == stem(name.lower()) for query, name in pairs) / len(pairs)
    counts = collections.Counter(map(stem, lemmas))
    confusion = sum(count for count in counts.values() if count > 1) / len(lemmas)
    print(f"Snowball, {label}: found {recall:.1%}; finds another lemma {confusion:.1%}")


def measure_inflection(language: str, words: list[str], example_count: int) -> None:
    analyzer = pymorphy3.MorphAnalyzer(lang=language)
    parses = {word: analyzer.parse(word) for word in words}
    groups: dict[str, list[Pair]] = {"names and places": [], "nouns": [], "adjectives": []}
    for word, (parse, *_) in parses.items():
        if {"Name", "Surn", "Geox"} & parse.tag.grammemes:
            groups["names and places"].append((parse.normal_form.capitalize(), word.capitalize()))
        elif parse.tag.POS in ("NOUN", "ADJF"):
            label = "nouns" if parse.tag.POS == "NOUN" else "adjectives"
            groups[label].append((parse.normal_form, word))
    lemmas = {lemma.lower() for pairs in groups.values() for lemma, _ in pairs}
    lemma_list = sorted(lemma for lemma in lemmas if re.fullmatch(PATTERNS[language], lemma))
    for label, group in groups.items():
        pairs = [(lemma, word) for lemma, word in group if lemma != word]
        if not pairs:
            continue
        measure_recall(f"{language} {label}, inflected name", pairs, example_count)
        reversed_pairs = [(word, lemma) for lemma, word in pairs]
        measure_recall(f"{language} {label}, inflected query", reversed_pairs, example_count)
        if language == "ru":
            measure_snowball(label, pairs, lemma_list)

    def list_lemmas(word: str) -> set[str]:
        return {parse.normal_form for parse in analyzer.parse(word)}

    measure_confusion(f"{language} lemmas", lemma_list, str.__eq__, example_count)
    measure_confusion(
        f"{language} lemmas, unless one is a form of the other",
        lemma_list,
        lambda query, name: bool(list_lemmas(query) & list_lemmas(name)),
        example_count,
    )


def measure_place_names(example_count: int) -> None:
    """Compares the Russian names of ISO 3166-2 regions with their translations."""

    def translate(language: str) -> list[str]:
        catalog = gettext.translation("iso3166-2", pycountry.LOCALES_DIR, [language])
        regions = itertools.chain(*(pycountry.subdivisions.get(country_code=c) for c in COUNTRIES))
        return [catalog.gettext(name) for name in sorted(region.name for region in regions)]

    for language in ("de", "fr", "pl"):
        pairs = sorted(
            (russian, latin)
            for russian, latin in set(zip(translate("ru"), translate(language), strict=True))
            if re.fullmatch("[А-Яа-яё]+", russian) and latin.isalpha()
        )
        measure_recall(f"{language} place names, Russian query", pairs, example_count)
        reversed_pairs = [(latin, russian) for russian, latin in pairs]
        measure_recall(f"Russian place names, {language} query", reversed_pairs, example_count)


def measure_foreign_matches(queries: list[str], language: str, example_count: int) -> None:
    """Prints the share of Russian `queries` that find a frequent word of `language`."""
    names = [word for word in wordfreq.top_n_list(language, 20_000) if word.isalpha()]
    terms = extract_terms(queries + names)
    names_by_term = collections.defaultdict(set)
    for name in names:
        for term in terms[name][1]:
            names_by_term[term].add(name)
    accepted = select_accepted(
        [(query, name) for query in queries for name in names_by_term[min(terms[query][0])]]
    )
    print(f"finds a word of {language}: {len(dict(accepted)) / len(queries):.1%}")
    print_examples(accepted, example_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skip", type=int, default=0, help="most frequent words to leave out")
    parser.add_argument("--count", type=int, default=20_000, help="words of each language")
    parser.add_argument("--examples", type=int, default=0, help="errors to print of each kind")
    arguments = parser.parse_args()

    def list_words(language: str) -> list[str]:
        words = filter(re.compile(PATTERNS[language]).fullmatch, wordfreq.iter_wordlist(language))
        return list(itertools.islice(words, arguments.skip, arguments.skip + arguments.count))

    for language in ("ru", "uk"):
        measure_inflection(language, list_words(language), arguments.examples)
    for name in SCHEMAS:
        pairs = [(iuliia.schemas.get(name).translate(word), word) for word in list_words("ru")]
        measure_recall(f"romanized by {name}", pairs, arguments.examples)
    measure_place_names(arguments.examples)
    for language in ("en", "de"):
        measure_foreign_matches(list_words("ru"), language, arguments.examples)
    measure_confusion("English words", list_words("en"), str.__eq__, arguments.examples)


if __name__ == "__main__":
    main()
