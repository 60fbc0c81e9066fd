export const COLLECTIONS = {
  "collections.heading": "Подборки",
  "collections.create": "Создать подборку",
  "collections.title": "Название",
  "collections.sign": "Подписать",
  "collections.signHint":
    "Те, кто знает ваш ключ, отличат подборку от подделки. Ключ не называет вас, но связывает всё, что вы подписали, и хранится на этом компьютере.",
  "collections.warning":
    "По одной ссылке можно будет скачать все доступные файлы этой папки. Любой сможет найти название и увидеть, что эти файлы связаны.",
  "collections.submit": "Создать",
  "collections.created": "Её можно найти по названию или открыть по ссылке:",
  "collections.signed": "подписана",
  "collections.createdStable":
    "Её можно найти по названию. По этой ссылке всегда открывается последнее издание:",
  "collections.awaitsRelease": "Другие получат её, только когда ваш хранитель её выпустит.",
  "collections.omitted":
    "Файл «{path}» не вошёл в подборку. Причина указана в списке пропущенных файлов папки.",
  "collections.fetched": "скачана",
  "collections.offline": "Не раздаётся.",
  "collections.directory_missing":
    "Её папка переименована, удалена или находится на отключённом диске. Верните папку или обновите подборку и выберите новую.",
  "collections.file_missing":
    "В ней указан файл «{path}», который удалён или переименован. Обновите её.",
  "collections.file_changed":
    "В ней указан файл «{path}», который изменён или ещё не прочитан. Обновите её.",
  "collections.file_withdrawn":
    "В ней указан закрытый вами файл «{path}», а новое издание пока не удалось сохранить. Освободите место на диске Vesna.",
  "collections.list_withdrawn": "Вы закрыли доступ к её файлам. Откройте его и обновите подборку.",
  "collections.hidden_names":
    "В ней видны имена папок, которые вы скрыли. Снова разрешите их или закройте доступ к этим папкам. Если они только в названии, обновите подборку.",
  "collections.unlisted": {
    one: "В ней нет {count} доступного файла из её папки. Обновите её.",
    few: "В ней нет {count} доступных файлов из её папки. Обновите её.",
    many: "В ней нет {count} доступных файлов из её папки. Обновите её.",
  },
  "collections.chooseDirectory":
    "Папки этой подборки больше нет. Откройте папку, в которой теперь лежат её файлы.",
  "collections.update": "Обновить подборку",
  "collections.remove": "Удалить подборку",
  "collections.removeTitle": "Удалить подборку «{title}»?",
  "collections.removeText": "Её файлы останутся доступны.",

  "edition.open": "Показать файлы",
  "edition.searching": "Ищем последнее издание…",
  "edition.superseded": "Издатель заменил это издание более новым.",
  "edition.revoked": "Издатель отозвал ключ, поэтому подписать это мог кто угодно.",
  "edition.openNewest": "Открыть последнее",
  "edition.downloadAll": "Скачать всё",
  "edition.downloadNew": "Скачать новое",
  "edition.follow": "Следить",
  "edition.unfollow": "Не следить",
  "edition.followHint":
    "Если следить за подборкой, Vesna сообщит о новых выпусках, но сама их не скачает. Ссылка при этом хранится на этом компьютере.",
  "edition.new": "Новое",
  "edition.retracted": "Отозвано издателем",
  "follows.heading": "Вы следите",
  "follows.new": {
    one: "{count} новый выпуск",
    few: "{count} новых выпуска",
    many: "{count} новых выпусков",
  },
  "follows.notice": "В подборке «{title}» есть новое.",
  "follows.updated": "обновлена {date}",
  "follows.checked": "последний ответ {date}",
  "follows.unanswered": "Пока не ответил никто, у кого она есть.",
  "follows.refresh": "Проверить сейчас",

  "publishers.title": "Издатели",
  "publishers.purpose":
    "Подборки, подписанные этими ключами, отмечаются как проверенные. Берите ключ только из источника, которому доверяете.",
  "publishers.name": "Имя издателя",
  "publishers.key": "Ключ издателя",
  "publishers.add": "Добавить",
  "publishers.remove": "Забыть",
  "publishers.ownKey": "Ваш ключ издателя",
  "publishers.ownKeyHint":
    "Тот, кто получит его от вас, будет знать, что подписанные им подборки — ваши.",
  "publishers.copyKey": "Скопировать ключ",
  "publishers.keyCopied": "Ключ скопирован.",

  "error.collection_malformed": "Подборка повреждена.",
  "error.collection_too_new": "Для этой подборки нужна более новая версия Vesna.",
  "error.collection_too_large": "Список файлов в подборке слишком длинный.",
  "error.collection_file_count":
    "В подборке должно быть от 1 до {max_count} файлов, а в этой их {count}.",
  "error.collection_title": "Название пустое, слишком длинное или содержит невидимые символы.",
  "error.collection_unsafe_path":
    "Подборка отклонена: файл «{path}» оказался бы вне её папки или не может быть сохранён.",
  "error.collection_repeated_path": "Подборка отклонена: «{path}» указан в ней дважды.",
  "error.collection_false_size": "Подборка отклонена: у «{path}» указан невозможный размер.",
  "error.collection_forged": "Подпись подборки неверна: её изменили или подделали.",
  "error.collection_not_in_share": "К папке «{path}» не открыт доступ. Сначала поделитесь ею.",
  "error.share_is_indexing": "Файлы в «{path}» ещё читаются. Повторите позже.",
  "error.collection_needs_directory_names":
    "Подборка «{path}» покажет имена вложенных папок. Сначала разрешите это в параметрах общей папки.",
  "error.no_collection": "У «{path}» нет подборки.",
  "error.invalid_publisher_key": "Вставьте ровно один ключ. Он начинается с «vesna-key-».",
  "error.invalid_publisher_name": "Введите имя не длиннее {max_len} символов.",
  "error.publisher_exists": "Это имя или этот ключ уже есть у издателя «{name}».",
  "error.unknown_publisher": "Издателя «{name}» нет.",
  "error.collection_title_taken":
    "Так уже называется подписанная подборка папки «{path}». Выберите другое название.",
  "error.collection_title_changed":
    "С другим названием постоянная ссылка на «{title}» перестанет работать. Если так и задумано, сначала уберите подборку.",
  "error.collection_files_changed":
    "У этой папки была подборка «{title}», пока вы не закрыли доступ к её файлам. Введите это название, чтобы продолжить её, или сначала удалите подборку.",
  "error.collection_needs_title": "В названии «{title}» есть скрытое имя папки. Введите название.",
  "error.mistyped_publisher_key": "Ключ неполный или с опечаткой. Скопируйте его ещё раз.",
  "error.no_publishing_key":
    "У вас ещё нет ключа издателя. Он появится, когда вы подпишете подборку.",
  "error.publishing_key_exists": "На этом компьютере уже есть другой ключ издателя.",
  "error.key_not_exported":
    "Сначала сохраните ключ в файл: его единственная копия — на этом компьютере.",
  "error.invalid_key_file": "В этом файле нет ключа издателя.",
  "error.invalid_revocation": "В этом файле нет отзыва ключа.",
  "error.key_revoked": "Издатель отозвал этот ключ. Тому, что им подписано, доверять нельзя.",
  "error.key_redirected": "Ваш ключ перенаправлен: издания может подписывать только новый ключ.",
  "error.too_many_redirects":
    "Слушатели не пройдут ещё одно перенаправление. Загрузите ключ из ваших ссылок и перенаправьте его.",
  "error.not_followed": "Вы не следите за этой ссылкой.",
  "error.too_many_follows": "Нельзя следить более чем за {max_count} ссылками.",
  "error.edition_not_found":
    "«{title}» нет ни у кого в сети. Проверьте ссылку или повторите позже.",
  "error.collection_not_found": "Этой подборки нет ни у кого в сети. Повторите позже.",
  "error.edition_offline":
    "Ни одного входного друга нет в сети или исчерпан месячный лимит трафика, поэтому ссылку не открыть.",
  "error.unexpected_catalog": "Это ссылка на каталог. Она нужна для зеркала.",
  "error.damaged_stable_link":
    "Ссылка неполная или с опечаткой. Скопируйте её целиком, в одну строку.",
  "error.unexpected_stable_link": "Это постоянная ссылка, а здесь нужна ссылка на один файл.",
  "error.no_stable_link": "Это не постоянная ссылка. Такая есть только у подписанной подборки.",
};
