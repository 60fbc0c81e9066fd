export const DOWNLOADS = {
  "downloads.none": "Загрузок пока нет",
  "downloads.noneHint": "Найдите запись или вставьте ссылку vesna: в строку поиска.",
  "downloads.unfinished": "Не завершено: {count}",
  "downloads.completed": "Завершено: {count}",
  "downloads.cleared": "Убрано из списка: {count}",
  "downloads.showCleared": "Показать файлы, убранные из списка",
  "downloads.hideCleared": "Скрыть файлы, убранные из списка",
  "downloads.pauseAll": "Приостановить все",
  "downloads.resumeAll": "Продолжить все",
  "downloads.clear": "Очистить список",
  "downloads.pause": "Приостановить",
  "downloads.resume": "Продолжить",
  "downloads.retry": "Повторить",
  "downloads.cancel": "Отменить загрузку",
  "downloads.cancelTitle": "Отменить загрузку «{name}»?",
  "downloads.cancelText":
    "Уже скачанная часть будет удалена. Чтобы сохранить её, приостановите загрузку.",
  "downloads.remove": "Убрать из списка; файл останется",
  "downloads.paused": "Приостановлено",
  "downloads.cancelled": "Отменено",
  "downloads.fetchRest": "Скачать остальное",
  "downloads.retracted":
    "Отозван: в последней редакции подборки этого файла нет. Он сохранён как {path}",
  "downloads.retractedCount": "отозвано: {count}",
  "downloads.omittedCount": "пропущено: {count}",
  "downloads.resolving": "Проверяем, действительно ли ещё это издание",
  "downloads.unchecked": "Подпись не подтверждена: пока не удалось проверить это издание",
  "downloads.superseded": "Старая редакция: издатель заменил её",
  "downloads.verified": "без повреждений",
  "downloads.remaining": "ещё {time}",
  "downloads.cancelAll": "Отменить все",
  "downloads.cancelAllTitle": {
    one: "Отменить {count} загрузку?",
    few: "Отменить {count} загрузки?",
    many: "Отменить {count} загрузок?",
  },
  "downloads.cancelCollectionText":
    "Недокачанные файлы будут удалены. Полностью скачанные файлы подборки останутся.",
  "downloads.delete": "Удалить",
  "downloads.deleteTitle": "Удалить «{name}»?",
  "downloads.deleteAll": "Удалить все показанные",
  "downloads.deleteAllTitle": {
    one: "Удалить {count} загрузку?",
    few: "Удалить {count} загрузки?",
    many: "Удалить {count} загрузок?",
  },
  "downloads.deleteText": {
    one: "С этого компьютера будет удалён {count} файл вместе со всеми сведениями в Vesna.",
    few: "С этого компьютера будут удалены {count} файла вместе со всеми сведениями в Vesna.",
    many: "С этого компьютера будет удалено {count} файлов вместе со всеми сведениями в Vesna.",
  },
  "downloads.deleteNoCopy": "Других копий в Vesna нет, и получить это у вас будет нельзя.",
  "downloads.deleteAltered":
    "Эти файлы изменились после загрузки. Ваши изменения тоже будут удалены:",
  "downloads.deleteUnproven":
    "Возможно, это ваши собственные файлы, а не загрузки. Они тоже будут удалены:",
  "downloads.deleteAbsent":
    "Эти файлы останутся: их диск или папка недоступны. Vesna только забудет о них:",
  "downloads.deleteMissing": "Это не удалось найти. Всё, что вы переместили, останется на диске:",
  "downloads.deleteCopies":
    "Те же записи есть ещё здесь, и другие, возможно, по-прежнему смогут получить их у вас:",
  "downloads.mirrorCopy": "Ваше зеркало",
  "downloads.depositCopy":
    "Записи друга у вас на хранении: они останутся, пока вы не удалите их все",
  "downloads.custodianCopy": "Ваш хранитель",
  "downloads.alteredCopy": "{path} (файл изменился и останется в любом случае)",
  "downloads.unfinishedCopy": "Незавершённая загрузка",
  "downloads.allCopies": "Убрать и эти копии",
  "downloads.allCopiesHint":
    "Ваши собственные файлы не удаляются: они только перестанут раздаваться.",
  "downloads.missing": "Файл удалён, перемещён или изменён. Эта строка скоро исчезнет.",
  "downloads.missingCollection":
    "В папке {path} нет файлов этой подборки. Если вы переименовали или переместили папку, нажмите «Указать папку».",
  "downloads.emptied":
    "Файлов не осталось. Эта строка не даёт удалённым файлам вернуться; удалите её, чтобы стереть и название.",
  "downloads.locate": "Указать папку",
  "downloads.locateTitle": "Где теперь подборка «{name}»?",
  "downloads.locateText":
    "Откройте папку с её файлами. Если в папке нет ни одного из них, подборка скачается в неё заново.",
  "downloads.locateSubmit": "Выбрать эту папку",
  "downloads.presence.altered": "Файл изменился после загрузки: {path}",
  "downloads.presence.disk_absent": "Диск или папка недоступны: {path}",
  "downloads.filter": "Найти в загрузках",
  "downloads.filterPlaceholder": "Фильтр",
  "downloads.noMatch": "Загрузок с таким названием нет.",
  "downloads.order": "Порядок",
  "downloads.order.time": "По времени",
  "downloads.order.name": "По названию",
  "downloads.order.size": "Сначала большие",
  "downloads.offeredUntil": "До {time} те, у кого есть ссылка, могут получить это у вас.",
  "downloads.notOffered": "Не раздаётся.",
  "downloads.inLibrary": "В вашей фонотеке: найти может любой.",
  "downloads.keep": "Добавить в фонотеку",
  "downloads.fileCount": {
    one: "{done} из {count} файла",
    few: "{done} из {count} файлов",
    many: "{done} из {count} файлов",
  },
  "downloads.showFiles": "Показать файлы",
  "downloads.hideFiles": "Скрыть файлы",
  "downloads.unknownPublisher": "Подписана, но издатель вам неизвестен",
  "downloads.unsigned": "Без подписи: эту подборку мог составить кто угодно",

  "stall.queued": "В очереди за другими загрузками.",
  "stall.offline":
    "Никого из входных друзей нет в сети или исчерпан месячный лимит трафика. Загрузка продолжится, когда кто-нибудь подключится.",
  "stall.not_found": "Сейчас в сети нет никого с этой записью. Ждём, когда кто-нибудь появится…",
  "stall.searching": "Ищем, у кого есть эта запись…",
  "stall.connecting": "Соединяемся с источником…",
  "stall.disk_full": "На диске нет места. Освободите его, и загрузка продолжится.",
  "stall.write_failed":
    "Не удаётся записать на диск. Проверьте, что он подключён и доступен для записи.",
  "stall.link_down":
    "Один из компьютеров на пути отключился. Ищем другой маршрут; скачанное сохранено.",
  "stall.congested": "Одно из соединений на пути перегружено. Скоро будет новая попытка.",
  "stall.invalid_route":
    "Один из компьютеров на пути потерял маршрут. Ищем другой; скачанное сохранено.",
  "stall.route_expired": "Маршрут устарел. Ищем новый; скачанное сохранено.",
  "stall.timeout": "Источник перестал отвечать. Ищем другой маршрут; скачанное сохранено.",
  "stall.source_busy": "Источник занят другими слушателями. Скоро будет новая попытка.",
  "stall.source_unavailable": "У источника больше нет этой записи. Ищем другой.",
  "stall.corrupt_data": "Источник прислал повреждённые данные, они отброшены. Ищем другой.",

  "failure.name_conflict":
    "«{path}» — не тот файл, который издатель подписал под этим именем. Он изменён, принадлежит вам или его не удаётся переименовать, поэтому он остался на месте. Переместите или переименуйте его.",
  "failure.unknown_member": "В подборке нет файла или папки «{path}».",
  "failure.save_failed": "Не удаётся сохранить файл. Проверьте папку для загрузок в настройках.",
  "failure.unstable_disk": "Скачанные данные меняются на диске. Возможно, диск неисправен.",
  "failure.invalid_collection": "Ничего не скачано.",
  "failure.too_many_downloads":
    "Слишком много незавершённых загрузок (предел — {max_count}). Отмените часть из них.",
  "failure.repeated_file": "Подборка отклонена: один файл указан в ней более {max_count} раз.",
  "failure.false_size": "В подборке указан ложный размер этого файла. Возможно, это подделка.",

  "error.too_many_downloads":
    "Слишком много незавершённых загрузок (предел — {max_count}). Отмените часть из них.",
  "error.output_path_requested": "В «{path}» уже сохраняется другая загрузка.",
  "error.output_path_exists": "Файл «{path}» уже существует.",
  "error.unknown_member": "В подборке нет файла или папки «{path}».",
  "error.retracted_file":
    "Отозванный файл остаётся в списке, пока вы не удалите его или не уберёте всю подборку.",
  "error.unknown_download": "Этой загрузки уже нет в списке.",
  "error.file_not_held": "Этой записи нет на этом компьютере.",
  "error.destination_exists": "Файл «{path}» уже существует, и его содержимое другое.",
  "error.saving_among_keys": "В «{path}» хранятся ключи Vesna. Выберите другую папку.",
  "error.saving_in_collection":
    "В «{path}» хранится подборка, и других загрузок там быть не может. Выберите другую папку.",
  "error.deletion_changed":
    "Один из файлов только что изменился, поэтому ничего не удалено. Нажмите «Отмена» и повторите.",
  "error.output_disk_absent": "Диск «{path}» недоступен. Подключите его и повторите.",
  "error.download_origin_unknown":
    "Файл «{path}» может быть вашим собственным, а не загруженным, и поэтому не удалён. Проверьте его и удалите сами.",
  "error.download_changed": "Файл «{path}» изменился после загрузки и поэтому не удалён.",
  "error.download_disk_absent": "Файл «{path}» не удалён: его диск или папка недоступны.",
  "error.content_mismatch": "Файл изменился на диске после проверки.",
};
