export const STARTUP = {
  "startup.new": "Первый запуск",
  "startup.newText":
    "Парольная фраза защитит список друзей, если компьютер изымут. Vesna будет спрашивать её при каждом запуске, а восстановить забытую фразу нельзя. Чтобы обойтись без неё, оставьте оба поля пустыми.",
  "startup.locked": "Введите парольную фразу",
  "startup.lockedText": "Она нужна, чтобы продолжить.",
  "startup.failed": "Не удалось запустить Vesna",
  "startup.failedText": "Устраните причину и попробуйте снова.",
  "startup.passphrase": "Парольная фраза",
  "startup.start": "Запустить",
  "startup.title": "Запуск и остановка",
  "startup.atLogin": "Запускать Vesna при входе в систему",
  "startup.atLoginHint":
    "Друзьям важно, чтобы вы были в сети. Если задана парольная фраза, откроется эта страница и спросит её.",
  "startup.stop": "Остановить Vesna",
  "startup.stopHint": "Если просто закрыть страницу, Vesna продолжит работать.",
  "recovery.locked": "Забыли фразу? Восстановить её нельзя, но вот что работает без неё.",
  "recovery.failed": "Если повреждены файлы самой Vesna:",
  "recovery.passphrase": "Впредь открывать Vesna фразой",
  "recovery.passphraseHint":
    "Новая парольная фраза. Если оставить поле пустым, Vesna при каждом запуске будет спрашивать фразу резервной копии.",
  "recovery.mirror": "Если в копии есть зеркало, снова включить его",
  "recovery.mirrorHint":
    "Оно будет хранить и раздавать чужие записи и записи ваших друзей, как тогда, когда была сделана копия.",
  "recovery.replace": "Заменить мои данные",
  "recovery.replaceText":
    "Ключ на этом компьютере будет уничтожен навсегда, а с ним список раздач, зеркало и друзья, добавленные после создания копии. Записи останутся на диске, но Vesna о них забудет.",
  "recovery.wipeText": "Скачанные записи останутся на диске: их придётся удалить самостоятельно.",
  "settings.autosave": "Каждое изменение сохраняется сразу.",
  "settings.notSaved": "Это изменение не вступило в силу.",

  "error.page_locked": "Страница заблокирована. Обновите её и введите парольную фразу.",
  "error.already_set_up":
    "Vesna уже настроена, вероятно, в другой вкладке. То, что вы ввели здесь, не применено. Обновите страницу; парольную фразу можно изменить в настройках.",
  "error.missing_config_file":
    "Файл config.toml в папке данных Vesna отсутствует или пуст. Восстановите его или впишите в него «version = 2», чтобы получить настройки по умолчанию.",
  "error.inaccessible_config_file":
    "Не удаётся прочитать или записать файл config.toml в папке данных Vesna. Проверьте права доступа и свободное место на диске.",
  "error.invalid_config_encoding":
    "Сохраните файл config.toml в папке данных Vesna в кодировке UTF-8.",
  "error.missing_config_mirror_quota":
    "Из файла config.toml в папке данных Vesna пропал объём зеркала. Впишите строку вида mirror_quota_gb = 100 или mirror_quota_gb = 0, чтобы удалить копии зеркала.",
  "error.missing_config_proxy":
    "Из файла config.toml в папке данных Vesna пропала строка «proxy». Восстановите её или впишите proxy = '', чтобы соединяться напрямую.",
  "error.invalid_config_syntax":
    "В строке {line_number} файла config.toml в папке данных Vesna ({line}) ошибка. Каждая настройка пишется один раз, в виде имя = значение, а текст берётся в кавычки.",
  "error.invalid_config_escape":
    "В строке {line_number} файла config.toml в папке данных Vesna ({line}) ошибка. Путь с обратной косой чертой заключите в одинарные кавычки: 'D:\\radio'.",
  "error.unknown_config_key":
    "В строке {line_number} файла config.toml в папке данных Vesna ({line}) неизвестная настройка. Исправьте или удалите её.",
  "error.invalid_config_value":
    "В строке {line_number} файла config.toml в папке данных Vesna ({line}) недопустимое значение. Исправьте его и попробуйте снова.",
  "error.unknown_config_version":
    "Файл config.toml в папке данных Vesna имеет версию {version}, которую эта программа не читает. Обновите Vesna.",
  "error.config_directory_empty":
    "Укажите папку в строке «download_directory» файла config.toml в папке данных Vesna.",
  "error.config_directory_has_escape":
    "В строке «download_directory» файла config.toml в папке данных Vesna есть управляющие символы. Путь с обратной косой чертой заключите в одинарные кавычки: 'D:\\radio'.",
  "error.config_directory_has_variable":
    "В строке «download_directory» файла config.toml в папке данных Vesna ({directory}) переменные не работают. Домашнюю папку обозначает знак ~.",
  "error.port_in_use":
    "Порт {port} занят другой программой. Закройте её или измените порт в строке «listen» файла config.toml в папке данных Vesna.",
  "error.port_forbidden":
    "Система не разрешает Vesna использовать порт {port}. Измените порт в строке «listen» файла config.toml в папке данных Vesna.",
  "error.address_unavailable":
    "Vesna настроена на адрес {ip}, которого у этого компьютера сейчас нет. Подключите эту сеть или VPN и попробуйте снова.",
  "error.node_not_started": "Vesna ещё не запущена. Обновите страницу.",
};
