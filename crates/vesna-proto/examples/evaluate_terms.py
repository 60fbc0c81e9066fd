"""Measures how often search terms match when they should, and when they should not.

Run from the repository's root, after `pip install iuliia pymorphy3 wordfreq`. With `--verbose`, it
prints examples of each kind of error.
"""

import collections
import itertools
import random
import re
import subprocess
import sys

import iuliia
import pymorphy3
import wordfreq

WORD_COUNT = 20_000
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


def extract_terms(texts):
    """Returns a map from each text to its query terms and its file terms."""
    texts = sorted(set(texts))
    command = ["cargo", "run", "-q", "-p", "vesna-proto", "--example", "print_terms"]
    output = subprocess.check_output(command, input="\n".join(texts) + "\n", text=True)
    rows = ([set(part.split()) for part in line.split("\t")] for line in output.splitlines())
    return dict(zip(texts, rows, strict=True))


def print_rate(label, errors, total_count, is_recall):
    rate = len(errors) / total_count
    print(f"{label}: {1 - rate if is_recall else rate:.1%} of {total_count}")
    if "--verbose" in sys.argv:
        print("   ", random.Random(1).sample(errors, min(len(errors), 25)))


def measure_recall(label, pairs):
    """Prints the share of (query, name) pairs that match."""
    terms = extract_terms(itertools.chain.from_iterable(pairs))
    misses = [(query, name) for query, name in pairs if not terms[query][0] <= terms[name][1]]
    print_rate(f"found, {label}", misses, len(pairs), is_recall=True)


def measure_confusion(label, words):
    """Prints the share of `words` that also find another one of them."""
    terms = extract_terms(words)
    words_by_term = collections.defaultdict(set)
    for word in words:
        for term in terms[word][1]:
            words_by_term[term].add(word)
    found = {
        word: set.intersection(*(words_by_term[term] for term in terms[word][0])) for word in words
    }
    errors = [(word, sorted(found[word] - {word})[:3]) for word in words if len(found[word]) > 1]
    print_rate(f"finds another word, {label}", errors, len(words), is_recall=False)
    print(f"    words found per query: {sum(map(len, found.values())) / len(words):.2f}")


def list_frequent_words(language, pattern):
    words = (word for word in wordfreq.iter_wordlist(language) if re.fullmatch(pattern, word))
    return list(itertools.islice(words, WORD_COUNT))


def main():
    russian = list_frequent_words("ru", "[а-яё]{3,}")
    analyzer = pymorphy3.MorphAnalyzer()
    parses = [(word, analyzer.parse(word)[0]) for word in russian]
    is_name = lambda tag: bool({"Name", "Surn", "Geox"} & tag.grammemes)
    lemmas = set()
    for label, is_selected in [
        ("names and places", is_name),
        ("nouns", lambda tag: tag.POS == "NOUN" and not is_name(tag)),
        ("adjectives", lambda tag: tag.POS == "ADJF" and not is_name(tag)),
    ]:
        spell = str.capitalize if is_selected is is_name else str
        pairs = [
            (spell(parse.normal_form), spell(word))
            for word, parse in parses
            if is_selected(parse.tag)
        ]
        lemmas.update(lemma for lemma, _ in pairs)
        pairs = [(lemma, word) for lemma, word in pairs if lemma != word]
        measure_recall(f"{label}, inflected name", pairs)
        measure_recall(f"{label}, inflected query", [(word, lemma) for lemma, word in pairs])
    for name in SCHEMAS:
        schema = iuliia.schemas.get(name)
        measure_recall(f"romanized by {name}", [(schema.translate(word), word) for word in russian])
    measure_confusion("Russian lemmas", sorted({lemma.lower() for lemma in lemmas}))
    measure_confusion("English words", list_frequent_words("en", "[a-z]{3,}"))
    rng = random.Random(1)
    draw_word = lambda: "".join(rng.choice("bdgklmnprstvz") + rng.choice("aeiou") for _ in range(4))
    measure_confusion(
        "made-up words of 4 syllables", sorted({draw_word() for _ in range(WORD_COUNT)})
    )


if __name__ == "__main__":
    main()
