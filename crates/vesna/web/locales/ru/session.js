export const SESSION = {
  "gate.locked": "Страница заблокирована",
  "gate.lockedText":
    "Её адрес действует один раз, чтобы никто не смог открыть её из истории браузера. Чтобы открыть страницу снова, выполните в терминале:",
  "gate.stopped": "Vesna остановлена",
  "gate.stoppedText":
    "Незавершённые загрузки продолжатся, когда вы снова её запустите. После этого откройте страницу командой:",

  "error.not_initialized": "В «{path}» Vesna не настроена. Выполните «vesna init».",
  "error.exists": "В «{path}» Vesna уже настроена.",
  "error.locked": "В «{path}» уже запущена Vesna.",
  "error.passphrase_required": "Введите парольную фразу.",
  "error.wrong_passphrase": "Парольная фраза неверна.",
  "error.unsupported_version":
    "Файл «{path}» записан более новой версией Vesna. Обновите программу.",
  "error.damaged": "Файл «{path}» повреждён.",
  "error.not_encrypted": "У папки «{path}» нет парольной фразы.",
  "error.empty_passphrase": "Парольная фраза пуста.",
  "error.missing":
    "Файл «{path}» пропал. Восстановите его или удалите «{marker_path}», чтобы продолжить без него.",
};
