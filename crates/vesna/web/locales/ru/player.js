// The player, and what it remembers.

export const PLAYER = {
  "player.title": "Проигрыватель",
  "player.play": "Слушать",
  "player.pause": "Пауза",
  "player.rewind": "Назад на 15 секунд",
  "player.forward": "Вперёд на 15 секунд",
  "player.next": "Следующий выпуск",
  "player.gap": "Выпуска {first} нет, или плеер не знает его формата.",
  "player.gapRange": "Выпусков с {first} по {last} нет, или плеер не знает их формата.",
  "player.nextUnfinished": "Следующий выпуск ещё не скачан.",
  "player.position": "Позиция",
  "player.speed": "Скорость",
  "player.close": "Закрыть проигрыватель",
  "player.error": "Браузер не может воспроизвести этот файл, или файл перемещён.",
  "player.chained":
    "Запись состоит из нескольких частей, а браузер воспроизводит только первую. Откройте файл в другом плеере.",
  "player.missedSeek":
    "Браузер не может перейти к этому месту файла. Откройте файл в другом плеере.",
  "player.waiting": "Ждём запись…",
  "player.stopped": "Загрузка приостановлена или не удалась. Нажмите «Слушать», чтобы продолжить.",
  "player.stalled":
    "Эта часть ещё не пришла. Воспроизведение продолжится, если она придёт за пять минут.",
  "playback.heading": "Дослушать",
  "playback.continue": "Продолжить",
  "playback.played": "прослушано",
  "playback.position": "остановились на {position}",
  "playback.positionOf": "остановились на {position} из {duration}",
  "playback.mark": "Отметить как прослушанное",
  "playback.unmark": "Снять отметку",
  "playback.forget": "Забыть позицию",
  "error.stream_absent": "Этой записи нет на этом компьютере, и она не скачивается.",
  "error.stream_stopped": "Загрузка приостановлена или не удалась, и этой части в ней нет.",
  "error.stream_stalled": "Эта часть записи не пришла за {timeout_s} с.",
};
