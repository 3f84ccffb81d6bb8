#include "service/api/events.h"

#include <fmt/format.h>

#include "service/api/views.h"

namespace pledger::service {
namespace {

// A backlog goes out at about 4 MB a second. A client that cannot keep up is cut off, and resumes.
constexpr size_t kPageEntries = 500;
constexpr std::chrono::milliseconds kBetweenPages{50};
constexpr std::chrono::seconds kBetweenBeats{15};

}  // namespace

Result<> Events::subscribe(Call::Ptr call, uint64_t from_sequence) {
  if (streams_.size() >= kMaxStreams) return fail("busy", "too many event streams are open");
  call->begin_stream("text/event-stream");
  const uint64_t id = next_id_++;
  streams_[id] = {std::move(call), from_sequence};
  read(id);
  beat_later(id);
  return {};
}

void Events::on_history() {
  for (auto& [id, stream] : streams_) {
    stream.outdated = true;
    if (!stream.reading) read(id);
  }
}

void Events::read(uint64_t id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  stream.reading = true;
  stream.outdated = false;
  wallet_.history(
      {.from_sequence = stream.next_sequence, .newest_first = false, .limit = kPageEntries},
      lifetime_.guard([this, id](const auto& entries) { on_read(id, entries); }));
}

void Events::on_read(uint64_t id, const Result<std::vector<wallet::HistoryEntry>>& entries) {
  if (!streams_.contains(id)) return;
  Stream& stream = streams_.at(id);
  if (entries && !entries->empty()) {
    const Views views(wallet_, plugins_);
    std::string chunk;
    for (const wallet::HistoryEntry& entry : *entries) {
      chunk += fmt::format("id: {}\ndata: {}\n\n", entry.sequence, to_text(views.entry(entry)));
    }
    stream.next_sequence = entries->back().sequence + 1;
    if (!write(id, chunk)) return;
  }
  stream.reading = !entries || entries->size() == kPageEntries || stream.outdated;
  if (stream.reading) loop_.after(kBetweenPages, lifetime_.guard([this, id] { read(id); }));
}

void Events::beat_later(uint64_t id) {
  loop_.after(kBetweenBeats, lifetime_.guard([this, id] {
    if (streams_.contains(id) && write(id, ":\n\n")) beat_later(id);
  }));
}

bool Events::write(uint64_t id, std::string_view chunk) {
  Call& call = *streams_.at(id).call;
  const Result<Clerk> clerk = authenticator_.identify(call.request);
  if (clerk && clerk->may(Role::view) && call.write(chunk)) return true;
  streams_.erase(id);
  return false;
}

}  // namespace pledger::service
