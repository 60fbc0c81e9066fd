export const COMMON = {
  "common.back": "Назад",
  "common.close": "Закрыть",
  "common.done": "Готово",
  "common.progress": "{done} из {total}",
  "unit.kbit": "{value}\u00a0кбит/с",
  "unit.mbit": "{value}\u00a0Мбит/с",

  "nav.search": "Поиск",
  "nav.downloads": "Загрузки",
  "nav.library": "Фонотека",
  "nav.friends": "Друзья",
  "nav.settings": "Настройки",
  "connection.online": "Друзей в сети: {count} из {total}",

  "pager.previous": "Предыдущая страница",
  "pager.next": "Следующая страница",
  "pager.range": "{first}–{last} из {total}",

  "file.unnamed": "Запись {hash}",
  "file.copyLink": "Копировать ссылку",
  "file.linkCopied": "Ссылка скопирована. Она указывает на запись и ничего не говорит о вас.",

  "error.unknown": "Не получилось.",
  "error.stopped": "Vesna не отвечает. Проверьте, что она запущена.",
  "error.panicked": "Vesna остановилась из-за ошибки в программе. Запустите её снова.",
  "error.invalid_request": "Vesna не поняла запрос страницы. Обновите её. Подробности: {detail}",
  "error.request_too_large": "Это слишком много для одного раза. Попробуйте по частям.",
  "error.system_failure": "Операционная система сообщила об ошибке: {detail}",
  "error.path_not_absolute": "«{path}» — неполный путь. Начните его с корня диска или с ~/.",
  "error.path_not_unicode":
    "В пути «{path}» есть символы в неизвестной кодировке. Переименуйте его.",
  "error.path_not_found": "Файла или папки «{path}» нет.",
  "error.permission_denied": "У вас нет доступа к «{path}».",
  "error.disk_full": "На диске, где находится «{path}», нет места.",
  "error.disk_read_only": "Диск, где находится «{path}», доступен только для чтения.",
  "error.not_a_directory": "«{path}» — не папка.",
  "error.file_access_failed": "Не удаётся прочитать или записать «{path}»: {detail}",
};
