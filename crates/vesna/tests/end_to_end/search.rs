//! Searches and links on the command line.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{TestNode, generate_content, start_line, wait_until};

#[test]
fn link_in_a_message_is_fetched_under_its_name_and_never_searched_for() {
    let [anna, boris] = start_line();
    let content = generate_content(1000);
    let hash = boris.share_file("false name.mp3", &content);
    let message =
        format!("Борис: вот?\n> vesna:{hash}?name=%D1%8D%D1%84%D0%B8%D1%80.mp3.\n-- \nБорис");

    anna.expect_success(&["get", &message, "--output", "argument/"]);
    assert_eq!(anna.read_file("argument/эфир.mp3"), content);

    let mut command = anna.build_command(&["get", "-", "--output", "stdin/"]);
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    process.stdin.take().unwrap().write_all(message.as_bytes()).unwrap();
    assert!(process.wait().unwrap().success());
    assert_eq!(anna.read_file("stdin/эфир.mp3"), content);

    anna.expect_failure(&["search", &message], "has a link");
    anna.expect_failure(&["search", &hash[2..]], "incomplete");
    let invite = boris.expect_success(&["friend", "invite", "Vera"]);
    anna.expect_failure(&["search", &invite], "invite");
}

#[test]
fn link_of_a_member_names_its_collection_and_its_directory() {
    let [anna, boris] = start_line();
    share_files(&boris, ["Book/Volume 2/01.mp3".to_owned()]);
    let collection = boris.expect_success(&["collection", "create", "radio/Book"]);
    let member = anna.query_json(&["collection", "show", collection.trim()]).remove(0);
    let link = member["link"].as_str().unwrap();
    anna.expect_failure(&["get", &link[..link.len() - 1]], "incomplete");
    anna.expect_success(&["get", link, "--output", "saved/"]);
    assert_eq!(anna.read_file("saved/Book - Volume 2 - 01.mp3"), b"Book/Volume 2/01.mp3");
}

/// Shares a small file with its own content for each of `names`, below the directory `radio`.
fn share_files(node: &TestNode, names: impl IntoIterator<Item = String>) {
    for name in names {
        node.write_file(&format!("radio/{name}"), name.as_bytes());
    }
    node.expect_success(&["share", "add", "radio"]);
}

fn list_names(results: &[Value]) -> Vec<&str> {
    results.iter().map(|result| result["name"].as_str().unwrap()).collect()
}

#[test]
fn directories_are_listed_whole_beside_their_collection_and_other_files() {
    let [anna, boris] = start_line();
    let get_path = |index: usize| format!("Кругозор/Сезон {}/Кругозор {index:03}.mp3", index % 2);
    let others = ["Кругозор 0.mp3", "Кругозор/Сезон 0/Другое 1.mp3", "Разное/Другое 2.mp3"];
    share_files(&boris, (1..=120).map(get_path).chain(others.map(str::to_owned)));
    boris.expect_success(&["collection", "create", "radio/Кругозор"]);
    let results = anna.query_json(&["search", "кругозор"]);
    let hashes: HashSet<_> =
        results.iter().map(|result| result["hash"].as_str().unwrap()).collect();
    let has_file = |path: &str| hashes.contains(blake3::hash(path.as_bytes()).to_hex().as_str());
    assert!((1..=120).all(|index| has_file(&get_path(index))), "{} results", hashes.len());
    assert_eq!(others.map(has_file), [true, true, false]);
    assert_eq!(results.iter().filter(|result| !result["collection"].is_null()).count(), 1);
}

#[test]
fn list_of_a_directory_and_its_copy_is_complete() {
    let [anna, boris] = start_line();
    let words = ["alpha", "beta", "gamma", "delta", "omega", "sigma", "kappa", "theta"];
    for (word, number) in words.iter().flat_map(|word| (1..=12).map(move |number| (word, number))) {
        for directory in ["first", "second"] {
            let name = format!("{word} {number}.mp3");
            boris.write_file(&format!("radio/{directory}/{name}"), name.as_bytes());
        }
    }
    share_files(&boris, ["other.mp3".to_owned()]);
    std::thread::scope(|scope| {
        for word in words {
            let anna = &anna;
            scope.spawn(move || {
                let results = anna.query_json(&["search", word]);
                assert_eq!(results.len(), 12, "{word}");
                assert!(results.iter().all(|result| result["is_complete"] == true), "{word}");
            });
        }
    });
}

#[test]
fn series_is_listed_whole_and_in_order() {
    let [anna, boris, vera] = start_line();
    let names: Vec<String> = (1..=300).map(|number| format!("{number}.mp3")).collect();
    for holder in [&boris, &vera] {
        share_files(holder, names.iter().map(|name| format!("Автор - Хроника/{name}")));
    }
    let results = anna.query_json(&["search", "хроника"]);
    assert_eq!(list_names(&results), names);
    assert!(results.iter().all(|result| result["is_complete"] == true));

    anna.expect_success(&["get", results[0]["hash"].as_str().unwrap(), "--output", "saved/"]);
    assert_eq!(anna.read_file("saved/Автор - Хроника/1.mp3"), "Автор - Хроника/1.mp3".as_bytes());
    anna.expect_failure(&["search", "хроника", "--more"], "no recent search");
}

#[test]
fn incomplete_list_says_so_and_continues_without_repeats() {
    const FILE_COUNT: usize = 1500;
    let [anna, boris] = start_line();
    share_files(&boris, (1..=FILE_COUNT).map(|number| format!("новости {number}.mp3")));
    let mut results = anna.query_json(&["search", "новости"]);
    assert!(results.len() < FILE_COUNT);
    assert!(results.iter().all(|result| result["is_complete"] == false));
    while results.len() < FILE_COUNT {
        results.extend(anna.query_json(&["search", "новости", "--more"]));
    }
    assert_eq!(HashSet::<&str>::from_iter(list_names(&results)).len(), results.len());
    assert_eq!(results.len(), FILE_COUNT);
}

/// The outcome of a search's continuations.
struct Pages {
    /// The continuations that succeeded without a result.
    empty_count: usize,
    /// The message of the continuation that failed.
    error: String,
}

/// Adds further pages of the search for `word` to `results`, until a continuation fails.
fn append_remaining_pages(node: &TestNode, word: &str, results: &mut Vec<Value>) -> Pages {
    let mut empty_count = 0;
    loop {
        let output = node.build_command(&["search", word, "--more", "--json"]).output().unwrap();
        if !output.status.success() {
            return Pages { empty_count, error: String::from_utf8(output.stderr).unwrap() };
        }
        empty_count += usize::from(output.stdout.is_empty());
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        results.extend(lines.map(Result::unwrap));
    }
}

#[test]
fn continuation_repeats_no_result_whose_directory_has_changed() {
    const FILE_COUNT: usize = 2500;
    let [anna, boris, vera] = start_line();
    let write_series = |node: &TestNode, directory: &str, step: usize| {
        for number in (1..=FILE_COUNT).step_by(step) {
            let path = format!("radio/{directory}/новости {number}.mp3");
            node.write_file(&path, number.to_string().as_bytes());
        }
        node.expect_success(&["share", "add", "radio"]);
    };
    write_series(&boris, "Радио", 1);
    write_series(&vera, "Архив", 2);
    let mut results = anna.query_json(&["search", "новости"]);
    let first_page_len = results.len();
    append_remaining_pages(&anna, "новости", &mut results);
    assert!(results.len() > first_page_len);
    assert_eq!(HashSet::<&str>::from_iter(list_names(&results)).len(), results.len());
}

#[test]
fn continuation_while_offline_keeps_the_search() {
    const FILE_COUNT: usize = 1500;
    let [anna, mut boris, vera] = start_line();
    share_files(&vera, (1..=FILE_COUNT).map(|number| format!("новости {number}.mp3")));
    let mut results = anna.query_json(&["search", "новости"]);
    assert!(results.len() < FILE_COUNT);

    boris.stop_process();
    wait_until(|| anna.query_json(&["friend", "list"])[0]["online"] == false);
    // Hits that arrived after the first search had ended are still delivered.
    let Pages { empty_count, error } = append_remaining_pages(&anna, "новости", &mut results);
    assert!(empty_count == 0 && error.contains("the network was not searched"), "{error}");
    assert!(results.len() < FILE_COUNT);
    anna.expect_failure(&["search", "новости", "--more"], "the network was not searched");
    boris.run(&[]);
    boris.wait_for_friends();
    wait_until(|| !anna.query_json(&["search", "1500", "--timeout", "2"]).is_empty());

    append_remaining_pages(&anna, "новости", &mut results);
    assert_eq!(HashSet::<&str>::from_iter(list_names(&results)).len(), FILE_COUNT);
    assert_eq!(results.len(), FILE_COUNT);
}

#[test]
fn search_sends_no_query_between_its_timeout_and_its_continuation() {
    const FILE_COUNT: usize = 300;
    let [anna, boris] = start_line();
    share_files(&boris, (1..=FILE_COUNT).map(|number| format!("новости {number}.mp3")));
    let count_queries = || anna.query_json(&["status"])[0]["counters"]["own_query_count"].as_u64();
    let mut results = anna.query_json(&["search", "новости", "--timeout", "10"]);
    let query_count = count_queries().unwrap();
    // Longer than a round.
    std::thread::sleep(Duration::from_secs(8));
    assert_eq!(count_queries(), Some(query_count));
    append_remaining_pages(&anna, "новости", &mut results);
    assert_eq!(results.len(), FILE_COUNT);
}

#[test]
fn timeout_starts_again_when_an_entry_comes_online() {
    let [anna, boris] = start_line();
    boris.share_file("interview.mp3", b"content");
    anna.share_file("own interview.mp3", b"own content");
    anna.expect_success(&["entry", "remove", "next"]);
    let mut command = anna.build_command(&["search", "interview", "--timeout", "15"]);
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().ends_with("own interview.mp3"));
    std::thread::sleep(Duration::from_secs(1));
    let added_at = Instant::now();
    anna.expect_success(&["entry", "add", "next"]);
    assert_eq!(lines.count(), 1);
    assert!(process.wait().unwrap().success());
    assert!(added_at.elapsed() >= Duration::from_secs(15), "{:?}", added_at.elapsed());
}

#[test]
fn file_of_two_series_is_printed_in_both_and_once_as_json() {
    let [anna, boris, vera] = start_line();
    share_files(&boris, (1..=3).map(|number| format!("Беседы/Лотман беседы {number}.mp3")));
    vera.write_file("radio/Сборник/Лотман сборник 5.mp3", "Беседы/Лотман беседы 2.mp3".as_bytes());
    share_files(&vera, (1..=4).map(|number| format!("Сборник/Лотман сборник {number}.mp3")));
    wait_until(|| anna.query_json(&["search", "лотман"]).len() == 7);
    let text = anna.expect_success(&["search", "лотман"]);
    for path in ["  Беседы/Лотман беседы 2.mp3", "  Сборник/Лотман сборник 5.mp3"]
    {
        assert!(text.contains(path), "{text}");
    }
}

#[test]
fn concurrent_long_searches_do_not_truncate_each_other() {
    let [anna, boris] = &start_line();
    run_long_searches(anna, boris);
}

/// Continues six concurrent searches of `anna`, until each has all 2,600 files of `boris`.
pub(crate) fn run_long_searches(anna: &TestNode, boris: &TestNode) {
    const FILE_COUNT: usize = 2600;
    let words = ["alpha", "bravo", "charlie", "delta", "foxtrot", "hotel"];
    share_files(boris, (1..=FILE_COUNT).map(|number| format!("{}/{number}.mp3", words.join(" "))));
    let result_counts = std::thread::scope(|scope| {
        let threads = words.map(|word| {
            scope.spawn(move || {
                let mut results = anna.query_json(&["search", word]);
                append_remaining_pages(anna, word, &mut results);
                results.len()
            })
        });
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(result_counts, words.map(|_| FILE_COUNT));
}

#[test]
fn results_are_filtered_ranked_and_counted() {
    let [anna, boris, vera] = start_line();
    let content = generate_content(1000);
    anna.share_file("Россия 1991.mp3", &content);
    boris.share_file("Россия 1991.mp3", &content);
    vera.share_file("Россия, подделка.mp3", &content);
    share_files(&boris, ["Голоса России.mp3", "роса.mp3"].map(String::from));

    let results = anna.query_json(&["search", "Россия"]);
    assert_eq!(list_names(&results), ["Россия 1991.mp3", "Голоса России.mp3"]);
    let fields = ["rank", "source_count", "is_held", "other_names"].map(|key| &results[0][key]);
    assert_eq!(json!(fields), json!(["exact", 2, true, ["Россия, подделка.mp3"]]));

    let output =
        anna.build_command(&["search", "Россия", "1992", "--timeout", "1"]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && notices.contains("Try without \"1992\""), "{notices}");
}

#[test]
fn search_without_an_entry_fails_unless_the_library_has_a_match() {
    let node = TestNode::start();
    node.share_file("interview.mp3", b"content");
    let output =
        node.build_command(&["search", "concert", "--timeout", "0.2", "--json"]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
    assert!(notices.contains("error: the network was not searched"), "{notices}");
    let results = node.query_json(&["search", "interview", "--timeout", "0.2"]);
    assert_eq!(json!([results[0]["source_count"], results[0]["is_complete"]]), json!([0, false]));
}

#[test]
fn fetching_all_results_leaves_out_a_collection_beside_files() {
    let [anna, boris] = start_line();
    share_files(&boris, ["хроника.mp3", "другое/реклама.mp3"].map(String::from));
    boris.expect_success(&["collection", "create", "radio/другое", "--title", "Хроника"]);
    let downloads = anna.query_json(&["get", "--search", "хроника"]);
    assert_eq!(list_names(&downloads), ["хроника.mp3"]);
}

#[test]
fn list_is_incomplete_if_the_own_library_has_more_matches() {
    const FILE_COUNT: usize = 1100;
    let [anna, _boris] = start_line();
    share_files(&anna, (1..=FILE_COUNT).map(|number| format!("новости {number}.mp3")));
    let results = anna.query_json(&["search", "новости"]);
    assert!((1..FILE_COUNT).contains(&results.len()));
    assert!(results.iter().all(|result| result["is_complete"] == false));
}

#[test]
fn series_in_two_directories_is_listed_as_one_with_its_gaps() {
    let [anna, boris, vera] = start_line();
    let format_name = |number| format!("Хроника {number}.mp3");
    share_files(
        &boris,
        [1, 3, 4, 10, 12, 13].map(|number| format!("Радио/{}", format_name(number))),
    );
    share_files(&vera, [2, 4, 9, 11].map(|number| format!("Архив/{}", format_name(number))));
    vera.share_file("Архив/Хроника 3.mp3", "Радио/Хроника 3.mp3".as_bytes());

    let results = anna.query_json(&["search", "хроника"]);
    assert_eq!(list_names(&results), [1, 2, 3, 4, 4, 9, 10, 11, 12, 13].map(format_name));
    assert!(results.iter().all(|result| result["directory"] == "Радио"));
    let gaps = results.iter().filter(|result| !result["gap"].is_null());
    let gaps = Vec::from_iter(gaps.map(|result| [&result["name"], &result["gap"]]));
    assert_eq!(json!(gaps), json!([["Хроника 9.mp3", { "first": 5, "last": 8 }]]));
}

#[test]
fn overlapping_parts_of_a_series_are_saved_in_one_directory_in_order() {
    let [anna, boris, vera] = start_line();
    share_files(&boris, (1..=9).map(|number| format!("Радио/Хроника {number:02}.mp3")));
    share_files(&vera, (5..=12).map(|number| format!("Архив/Khronika_{number}.mp3")));
    wait_until(|| !anna.query_json(&["search", "хроника 12", "--timeout", "3"]).is_empty());
    let results = anna.query_json(&["search", "хроника"]);
    assert!(results.iter().all(|result| result["gap"].is_null()));
    assert_eq!(results.iter().filter(|result| result["is_duplicate"] == true).count(), 5);

    anna.expect_success(&["get", "--search", "хроника", "--output", "saved"]);
    assert_eq!(std::fs::read_dir(anna.resolve_path("saved/Радио")).unwrap().count(), 17);
    assert_eq!(anna.read_file("saved/Радио/Хроника 12.mp3"), "Архив/Khronika_12.mp3".as_bytes());
}

#[test]
fn fetching_all_results_continues_the_search_to_its_end() {
    const FILE_COUNT: usize = 3000;
    let [anna, boris] = start_line();
    let names = Vec::from_iter((1..=FILE_COUNT).map(|number| format!("Хроника {number}.mp3")));
    share_files(&boris, names.clone());
    let downloads = anna.query_json(&["get", "--search", "хроника"]);
    assert_eq!(downloads.len(), FILE_COUNT);
    assert_eq!(list_names(&downloads), names);
}

#[test]
fn fetching_all_results_fails_if_the_list_stays_incomplete() {
    let [anna, _boris] = start_line();
    share_files(&anna, (1..=1001).map(|number| format!("новости {number}.mp3")));
    let output = anna.build_command(&["get", "--search", "новости"]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(notices.contains("search is incomplete") && !notices.contains("--more"), "{notices}");
    assert!(notices.contains("too busy") && notices.contains("too many files"), "{notices}");
}

#[test]
fn fetching_all_results_again_saves_no_copy_under_the_directory_of_another_holder() {
    let [boris, anna, vera] = start_line();
    for (holder, directory) in [(&boris, "Радио"), (&vera, "Архив")] {
        holder.write_file(&format!("radio/{directory}/хроника.mp3"), b"episode");
    }
    boris.expect_success(&["share", "add", "radio"]);
    let first_path = anna.expect_success(&["get", "--search", "хроника"]);
    assert!(first_path.contains("Радио"), "{first_path}");

    boris.expect_success(&["share", "remove", "radio"]);
    vera.expect_success(&["share", "add", "radio"]);
    assert_eq!(anna.expect_success(&["get", "--search", "хроника"]), first_path);
    anna.expect_success(&["get", "--search", "хроника", "--output", "other"]);
    assert_eq!(anna.read_file("other/Архив/хроника.mp3"), b"episode");
}

#[test]
fn piping_a_search_into_get_again_saves_no_second_copy() {
    let [boris, anna, vera] = start_line();
    for (holder, directory) in [(&boris, "Радио"), (&vera, "Архив")] {
        holder.write_file(&format!("radio/{directory}/хроника.mp3"), b"episode");
        holder.expect_success(&["share", "add", "radio"]);
        let results = anna.expect_success(&["search", "хроника", "--json"]);
        let mut command = anna.build_command(&["get", "-", "--output", "saved/"]);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        process.stdin.take().unwrap().write_all(results.as_bytes()).unwrap();
        assert!(process.wait().unwrap().success());
        holder.expect_success(&["share", "remove", "radio"]);
    }
    assert_eq!(anna.read_file("saved/Радио/хроника.mp3"), b"episode");
    let has_second_copy = anna.resolve_path("saved/Архив/хроника.mp3").exists();
    assert!(!has_second_copy, "the file is saved twice");
}

#[test]
fn recording_with_several_long_names_is_found_by_every_search() {
    let [holder, searcher] = start_line();
    let title =
        "Беседа о правах человека и свободе слова в Советском Союзе, запись из архива радио";
    let directory =
        "radio/Передачи радиостанции за разные годы, собранные слушателями и оцифрованные в архиве";
    for index in 0..200 {
        holder.write_file(&format!("{directory} {index}/{title}.mp3"), b"recording");
    }
    holder.write_file("radio/ready.mp3", b"ready");
    holder.expect_success(&["share", "add", "radio"]);
    wait_until(|| !searcher.query_json(&["search", "ready"]).is_empty());
    for word in ["правах", "союзе"] {
        assert_eq!(searcher.query_json(&["search", word]).len(), 1, "{word}");
    }
}
