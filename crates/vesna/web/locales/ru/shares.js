export const SHARES = {
  "library.none": "Вы пока ничем не делитесь",
  "library.noneHint":
    "Делиться необязательно. Но с каждой новой копией запись остаётся доступной, даже когда других владельцев нет в сети.",
  "library.filter": "Найти в фонотеке",
  "library.noMatch": "Такого нет ни в именах файлов и папок, ни в тегах.",
  "library.files": { one: "{count} файл", few: "{count} файла", many: "{count} файлов" },
  "library.recentDownload": "Недавняя загрузка, доступна только по ссылке до {time}",
  "library.withdraw": "Не раздавать",

  "shares.add": "Поделиться папкой",
  "shares.submit": "Открыть доступ",
  "shares.warning":
    "Любой участник сети сможет найти эти файлы и скачать их целиком. Отозвать эти копии нельзя.",
  "shares.directoryWarning":
    "Записи, которые вы положите сюда позже, тоже станут доступны. Имя самой папки и путь к ней не передаются.",
  "shares.busy": "Читаем файлы…",
  "shares.progress": "Читаем файлы: {done} из {total}. Это окно можно закрыть.",
  "shares.added": {
    one: "Открыт доступ к {count} файлу.",
    few: "Открыт доступ к {count} файлам.",
    many: "Открыт доступ к {count} файлам.",
  },
  "shares.missing": "Папка пуста, не найдена или заменена ссылкой. Подключён ли её диск?",
  "shares.remove": "Закрыть доступ",
  "shares.removeTitle": "Закрыть доступ?",
  "shares.removeText":
    "Файлы останутся на диске. Другие больше не смогут найти их у вас, но уже сделанные копии останутся.",
  "shares.next": "Показать, что будет доступно",
  "shares.options": "Что получат другие",
  "shares.allFiles": "Делиться не только записями, но и другими файлами",
  "shares.directoryNames": "Показывать имена вложенных папок",
  "shares.withAllFiles": "не только записи",
  "shares.withoutDirectoryNames": "имена папок скрыты",
  "shares.removeChoice": "Файл или папка",
  "shares.copies": {
    one: "То же содержимое всё ещё можно скачать из {count} другого файла.",
    few: "То же содержимое всё ещё можно скачать из {count} других файлов.",
    many: "То же содержимое всё ещё можно скачать из {count} других файлов.",
  },
  "shares.withdrawnCopies": {
    one: "Закрыт доступ ещё к {count} файлу с тем же содержимым.",
    few: "Закрыт доступ ещё к {count} файлам с тем же содержимым.",
    many: "Закрыт доступ ещё к {count} файлам с тем же содержимым.",
  },
  "shares.unsaved":
    "Доступ закрыт, но сохранить это не удалось: после перезапуска он откроется снова. Освободите место на диске Vesna, прежде чем выходить.",
  "shares.removeCopies": "Закрыть доступ и к ним",

  "picker.path": "Папка",
  "picker.up": "На уровень выше",
  "picker.contents": "Содержимое папки",
  "picker.empty": "Папка пуста",
  "picker.more": "Ещё файлов: {count}",

  "preview.include": "Открыть доступ: {name}",
  "preview.filter": "Найти файл или папку",
  "preview.unplayable": "Этот файл здесь не воспроизводится.",
  "preview.directories": "Папки",
  "preview.files": "Файлы",
  "preview.reading": "Проверяем файлы: {count}…",
  "preview.summary": {
    one: "Другие получат {count} файл, {size}",
    few: "Другие получат {count} файла, {size}",
    many: "Другие получат {count} файлов, {size}",
  },
  "preview.flagged": {
    one: "В {count} файле есть не только имя и теги. Проверьте, не указывает ли это на вас.",
    few: "В {count} файлах есть не только имя и теги. Проверьте, не указывает ли это на вас.",
    many: "В {count} файлах есть не только имя и теги. Проверьте, не указывает ли это на вас.",
  },

  "disclosure.location": "Место записи",
  "disclosure.unchecked": "Данные, которые Vesna не может проверить",
  "disclosure.comment": "Комментарий",
  "disclosure.owner": "Владелец или автор файла",
  "disclosure.picture": "Встроенная картинка",
  "disclosure.encoder": "Программа или устройство",

  "omissions.title": "Не раздаётся",
  "omissions.count": "Не раздаётся: {count}",
  "omissions.share": "Поделиться…",
  "omissions.accept": "Принять",
  "omissions.acceptTitle": "Раздавать новое содержимое {path}?",
  "omissions.acceptText":
    "Файл изменился так, как бывает при повреждении диска. Если вы его не меняли, лучше восстановите его из копии. У нового содержимого будет новая ссылка.",

  "omission.changed": "Изменён или повреждён",
  "omission.unreviewed":
    "Новый файл с местом записи, комментарием, именем, картинкой или нечитаемыми метаданными, либо из папки, где к остальным файлам вы закрыли доступ, ждёт вашей проверки",
  "omission.withdrawn_copy": "Копия файла, к которому вы закрыли доступ",
  "omission.disk_absent": "На отключённом диске",
  "omission.data_disk_full": "На диске Vesna нет места для индекса",
  "omission.unreadable": "Не читается",
  "omission.too_large": "Больше 64 ГиБ",
  "omission.being_written": "Ещё записывается",
  "omission.withdrawn": "Вы закрыли доступ",
  "omission.download": "Загрузка, не добавленная в фонотеку",
  "omission.symbolic_link": "Ссылка на другой файл или папку",
  "omission.special_file": "Не обычный файл",
  "omission.data_directory": "Ключи и настройки Vesna",
  "omission.hidden": "Скрыт, или имя начинается с точки",
  "omission.recycle_bin": "Корзина",
  "omission.temporary": "Временный файл",
  "omission.not_recording": "Не запись",

  "upgrade.title": "Теперь Vesna раздаёт меньше",
  "upgrade.recordings":
    "Из ваших папок теперь раздаются только записи. Остальные файлы перечислены в фонотеке, и там же к ним можно снова открыть доступ.",
  "upgrade.downloads": "Прежние загрузки больше не раздаются, пока вы не добавите их в фонотеку.",
  "upgrade.directories":
    "Имена вложенных папок помогают найти цикл передач. Они не передаются, пока вы не разрешите это для каждой папки.",
  "upgrade.open": "Открыть фонотеку",

  "error.share_contains_home":
    "Так вы откроете доступ ко всей домашней папке с личными файлами. Откройте папку, в которой лежат записи.",
  "error.share_in_recycle_bin": "К «{path}» нельзя открыть доступ: это содержимое корзины.",
  "error.share_in_data_directory":
    "К «{path}» нельзя открыть доступ: там хранятся ключи и настройки Vesna.",
  "error.share_not_unicode":
    "К «{path}» нельзя открыть доступ: в пути есть символы в неизвестной кодировке.",
  "error.share_is_special_file": "«{path}» — не папка и не обычный файл.",
  "error.share_is_hidden": "К «{path}» нельзя открыть доступ: это скрытый файл.",
  "error.share_is_partial": "К «{path}» нельзя открыть доступ: это временный файл.",
  "error.share_too_large": "К «{path}» нельзя открыть доступ: файл больше 64 ГиБ.",
  "error.not_withheld": "В «{path}» нет файлов, ждущих подтверждения.",
  "error.exclusion_not_in_share": "Не удаётся исключить «{path}»: его уже нет в этой папке.",
  "error.inclusion_not_in_share": "Не удаётся открыть доступ к «{path}»: его уже нет в этой папке.",
  "error.not_shared": "Доступ к «{path}» не открыт.",
};
