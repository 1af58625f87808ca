#include "cli/line_editor.h"

#include <histedit.h>

#include <cerrno>
#include <clocale>
#include <csignal>

namespace epochgraph {
namespace {

constexpr int kHistorySize = 1000;

editline* create_editor() {
  std::setlocale(LC_CTYPE, "C.UTF-8");  // Queries are UTF-8.
  return el_init("epochgraph", stdin, stdout, stderr);
}

}  // namespace

LineEditor::LineEditor(std::string history_path)
    : history_path_(std::move(history_path)), editor_(create_editor()), history_(history_init()) {
  HistEvent event;
  history(history_, &event, H_SETSIZE, kHistorySize);
  history(history_, &event, H_SETUNIQUE, 1);
  if (!history_path_.empty()) history(history_, &event, H_LOAD, history_path_.c_str());
  el_set(editor_, EL_CLIENTDATA, this);
  el_set(editor_, EL_PROMPT, get_prompt);
  el_set(editor_, EL_EDITOR, "emacs");
  el_set(editor_, EL_SIGNAL, 1);
  el_set(editor_, EL_HIST, history, history_);
  el_set(editor_, EL_BIND, "^I", "ed-insert", nullptr);
  el_set(editor_, EL_BIND, "^R", "em-inc-search-prev", nullptr);
  el_set(editor_, EL_BIND, "^W", "ed-delete-prev-word", nullptr);
  el_set(editor_, EL_BIND, "\033[3~", "ed-delete-next-char", nullptr);
  el_source(editor_, nullptr);
}

LineEditor::~LineEditor() {
  el_end(editor_);
  history_end(history_);
}

LineEditor::Outcome LineEditor::read_line(std::string prompt, std::string& line) {
  prompt_ = std::move(prompt);
  // At the prompt, Ctrl-C interrupts the read instead of ending the process.
  struct sigaction interrupt_action{};
  struct sigaction previous_action{};
  interrupt_action.sa_handler = [](int /*signal_number*/) {};
  sigaction(SIGINT, &interrupt_action, &previous_action);
  int size = 0;
  const char* text = el_gets(editor_, &size);
  const bool is_interrupted = size < 0 && errno == EINTR;
  sigaction(SIGINT, &previous_action, nullptr);
  if (text == nullptr) return is_interrupted ? Outcome::kInterrupted : Outcome::kEndOfInput;
  line = text;
  if (line.ends_with('\n')) line.pop_back();
  return Outcome::kLine;
}

void LineEditor::add_history_entry(const std::string& entry) {
  HistEvent event;
  history(history_, &event, H_ENTER, entry.c_str());
  if (!history_path_.empty()) history(history_, &event, H_SAVE, history_path_.c_str());
}

char* LineEditor::get_prompt(editline* editor) {
  LineEditor* self = nullptr;
  el_get(editor, EL_CLIENTDATA, &self);
  return self->prompt_.data();
}

}  // namespace epochgraph
