#include "service/api/events.h"

#include <fmt/format.h>

#include "service/api/event_id.h"
#include "service/api/views.h"

namespace pledger::service {
namespace {

constexpr size_t kPageEntries = 250;
// A reader rests in proportion to its work. So it shows at most 10,000 entries a second, and sends
// at most 50 MB a second over all streams.
constexpr std::chrono::microseconds kRestPerEntry{100};
constexpr std::chrono::nanoseconds kRestPerByteSent{20};
constexpr std::chrono::milliseconds kRestWithoutPage{50};
constexpr std::chrono::seconds kBetweenBeats{15};

// A client that is slower than its stream gets no more until it has taken most of what it has.
bool has_room(Call& call) { return call.unsent_bytes() < 32 << 10; }

}  // namespace

Result<> Events::subscribe(Call::Ptr call, uint64_t from_sequence) {
  std::erase_if(streams_, [](const auto& entry) { return !entry.second.call->is_wanted(); });
  if (streams_.size() >= kMaxStreams) return fail("busy", "too many event streams are open");
  call->begin_stream({{"Content-Type", "text/event-stream"}});
  const uint64_t id = next_id_++;
  streams_[id] = {std::move(call), from_sequence, &backlog_};
  wake(backlog_);
  beat_later(id);
  return {};
}

void Events::on_history() { wake(live_); }

void Events::wake(Reader& reader) {
  reader.has_work = reader.is_busy;
  const auto is_its_own = [&](const auto& entry) { return entry.second.reader == &reader; };
  if (reader.is_busy || std::ranges::none_of(streams_, is_its_own)) return;
  reader.is_busy = true;
  const std::optional<uint64_t> from = next_page_for(reader);
  if (!from) return rest(reader, kRestWithoutPage);
  wallet_.more_history({.from_sequence = *from, .newest_first = false, .limit = kPageEntries},
                       lifetime_.guard([this, &reader, from = *from](Result<Page> page) {
                         reader.has_work |= !page || page->size() == kPageEntries;
                         if (!page) return rest(reader, kRestWithoutPage);
                         wallet_.store().slicer().run(
                             lifetime_.guard([this, &reader, from, page = std::move(*page)] {
                               rest(reader, hand_out(reader, from, page));
                             }));
                       }));
}

void Events::rest(Reader& reader, Duration time) {
  loop_.after(time, lifetime_.guard([this, &reader] {
    reader.is_busy = false;
    if (reader.has_work || &reader == &backlog_) wake(reader);
  }));
}

std::optional<uint64_t> Events::next_page_for(const Reader& reader) const {
  const auto rank = &reader == &live_ ? &Stream::next_sequence : &Stream::last_turn;
  const Stream* first = nullptr;
  for (const auto& [id, stream] : streams_) {
    if (stream.reader != &reader || (&reader == &backlog_ && !has_room(*stream.call))) continue;
    if (!first || stream.*rank < first->*rank) first = &stream;
  }
  return first != nullptr ? std::optional(first->next_sequence) : std::nullopt;
}

Duration Events::hand_out(Reader& reader, uint64_t from_sequence, const Page& page) {
  const Views views(wallet_, plugins_);
  std::string text;
  std::map<uint64_t, size_t> offsets;  // Where the event of each sequence starts in `text`.
  for (const wallet::HistoryEntry& entry : page) {
    offsets[entry.sequence] = text.size();
    text += fmt::format("id: {}\ndata: {}\n\n", event_id_of(entry), to_text(views.entry(entry)));
  }
  const bool reaches_the_end = page.size() < kPageEntries;
  std::map<size_t, net::SharedBytes> tails;  // By offset, so that streams in step share one.
  size_t bytes_sent = 0;
  for (auto next = streams_.begin(); next != streams_.end();) {
    auto& [id, stream] = *next++;
    if (stream.reader != &reader || stream.next_sequence < from_sequence) continue;
    if (!has_room(*stream.call)) {
      stream.reader = &backlog_;
      continue;
    }
    if (reaches_the_end) stream.reader = &live_;
    const auto first = offsets.lower_bound(stream.next_sequence);
    if (first == offsets.end()) continue;
    stream.next_sequence = page.back().sequence + 1;
    stream.last_turn = ++turns_;
    net::SharedBytes& tail = tails[first->second];
    if (!tail) tail = net::share(std::string_view(text).substr(first->second));
    bytes_sent += tail->size();
    write(id, tail);
  }
  if (&reader == &live_) wake(backlog_);
  // The history may have grown since this page was read.
  if (reaches_the_end && &reader == &backlog_) wake(live_);
  return std::chrono::duration_cast<Duration>(page.size() * kRestPerEntry +
                                              bytes_sent * kRestPerByteSent);
}

void Events::beat_later(uint64_t id) {
  loop_.after(kBetweenBeats, lifetime_.guard([this, id] {
    if (streams_.contains(id) && write(id, net::share(":\n\n"))) beat_later(id);
  }));
}

bool Events::write(uint64_t id, net::SharedBytes chunk) {
  Call& call = *streams_.at(id).call;
  const Result<Clerk> clerk = authenticator_.identify(call.request);
  if (clerk && clerk->may(Role::view) && call.is_wanted()) {
    call.write(std::move(chunk));
    return true;
  }
  call.end_stream();
  streams_.erase(id);
  return false;
}

}  // namespace pledger::service
