; The Windows installer, for one user and without administrator rights.
; packaging/build-installer defines VERSION, SOURCE_DIRECTORY and OUTPUT_PATH.

Target amd64-unicode
Name "Vesna"
OutFile "${OUTPUT_PATH}"
RequestExecutionLevel user
InstallDir "$LOCALAPPDATA\Programs\Vesna"
AllowSkipFiles off

!include LogicLib.nsh
!include MUI2.nsh

!define LINK_KEY "Software\Classes\vesna"
!define UNINSTALL_KEY "Software\Microsoft\Windows\CurrentVersion\Uninstall\Vesna"
!define RUN_KEY "Software\Microsoft\Windows\CurrentVersion\Run"
!define APPROVED_KEY "Software\Microsoft\Windows\CurrentVersion\Explorer\StartupApproved\Run"
!define DELETE_ATTEMPT_COUNT 100
!define DELETE_INTERVAL_MS 200

!define MUI_FINISHPAGE_RUN "$INSTDIR\vesna.exe"
!define MUI_UNCONFIRMPAGE_TEXT_TOP "$(DataStaysText)"
!insertmacro MUI_PAGE_WELCOME
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES
!insertmacro MUI_LANGUAGE English
!insertmacro MUI_LANGUAGE Russian

LangString DataStaysText ${LANG_ENGLISH} "This removes only the program. Your identity, friends and recordings stay. To destroy Vesna's data, do that in its Settings first."
LangString DataStaysText ${LANG_RUSSIAN} "Будет удалена только программа. Ваш ключ, список друзей и записи останутся. Чтобы уничтожить данные Vesna, сначала сделайте это в её настройках."
LangString StillRunningText ${LANG_ENGLISH} "Vesna is still running. Stop it in its Settings, and try again."
LangString StillRunningText ${LANG_RUSSIAN} "Vesna ещё работает. Остановите её в настройках и повторите попытку."

; Stops the node and deletes its program, or aborts. Windows cannot delete a running program.
!macro DeleteProgram
  ${If} ${FileExists} "$INSTDIR\vesna.exe"
    nsExec::Exec '"$INSTDIR\vesna.exe" stop'
    Pop $0
    ; `stop` returns just before the node's process ends.
    ${For} $0 1 ${DELETE_ATTEMPT_COUNT}
      Delete "$INSTDIR\vesna.exe"
      ${IfNot} ${FileExists} "$INSTDIR\vesna.exe"
        ${Break}
      ${EndIf}
      Sleep ${DELETE_INTERVAL_MS}
    ${Next}
    ${If} ${FileExists} "$INSTDIR\vesna.exe"
      MessageBox MB_OK|MB_ICONSTOP "$(StillRunningText)" /SD IDOK
      SetErrorLevel 2
      Abort
    ${EndIf}
  ${EndIf}
!macroend

Section
  !insertmacro DeleteProgram
  SetOutPath "$INSTDIR"
  File /r "${SOURCE_DIRECTORY}/*"
  WriteUninstaller "$INSTDIR\uninstall.exe"
  CreateShortcut "$SMPROGRAMS\Vesna.lnk" "$INSTDIR\vesna.exe"

  WriteRegStr HKCU "${LINK_KEY}" "" "URL:Vesna"
  WriteRegStr HKCU "${LINK_KEY}" "URL Protocol" ""
  ; After `--`, a link that contains a quote cannot add an option.
  WriteRegStr HKCU "${LINK_KEY}\shell\open\command" "" '"$INSTDIR\vesna.exe" start -- "%1"'

  WriteRegStr HKCU "${UNINSTALL_KEY}" "DisplayName" "Vesna"
  WriteRegStr HKCU "${UNINSTALL_KEY}" "DisplayVersion" "${VERSION}"
  WriteRegStr HKCU "${UNINSTALL_KEY}" "UninstallString" '"$INSTDIR\uninstall.exe"'
  WriteRegDWORD HKCU "${UNINSTALL_KEY}" "NoModify" 1
  WriteRegDWORD HKCU "${UNINSTALL_KEY}" "NoRepair" 1
SectionEnd

; Deletes the login entries that start this copy of the program.
Function un.DeleteLoginEntries
  StrLen $3 "$INSTDIR\vesna.exe"
  StrCpy $0 0
  ${Do}
    EnumRegValue $1 HKCU "${RUN_KEY}" $0
    ${If} $1 == ""
      ${Break}
    ${EndIf}
    ReadRegStr $2 HKCU "${RUN_KEY}" $1
    StrCpy $4 $2 $3
    StrCpy $5 $2 $3 1
    ${If} $4 == "$INSTDIR\vesna.exe"
    ${OrIf} $5 == "$INSTDIR\vesna.exe"
      DeleteRegValue HKCU "${APPROVED_KEY}" $1
      ClearErrors
      DeleteRegValue HKCU "${RUN_KEY}" $1
      ; The next value takes the index of a deleted one.
      ${IfNot} ${Errors}
        ${Continue}
      ${EndIf}
    ${EndIf}
    IntOp $0 $0 + 1
  ${Loop}
FunctionEnd

Section Uninstall
  !insertmacro DeleteProgram
  Call un.DeleteLoginEntries
  DeleteRegKey HKCU "${LINK_KEY}"
  DeleteRegKey HKCU "${UNINSTALL_KEY}"
  Delete "$SMPROGRAMS\Vesna.lnk"
  ; No recursive deletion: the user may have put recordings here.
  !include "${SOURCE_DIRECTORY}.nsh"
  Delete "$INSTDIR\uninstall.exe"
  RMDir "$INSTDIR"
SectionEnd
