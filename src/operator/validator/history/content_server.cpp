#include "validator/history/content_server.h"

#include "store/coded/catalogue.h"
#include "store/coded/segment_table.h"
#include "store/memory_file_system.h"
#include "validator/storage.h"
#include "validator/timing.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxContentRequestsOfPeer = 64;
constexpr size_t kMaxLayouts = 64;

}  // namespace

// It blocks. The asker checks what it gets against the segment's hashes.
class ContentServer::Reader {
 public:
  Reader(const Context& context, std::shared_ptr<const store::Archive> archive)
      : context_(context), archive_(std::move(archive)) {}

  // The last stripe ends in zeros.
  Result<Bytes> read(const ContentWanted& wanted) {
    if (!layouts_.contains(wanted.index)) PLEDGER_TRY(lay_out(wanted.index));
    const Layout& layout = layouts_.at(wanted.index);
    const size_t files = layout.starts.size() - 1;
    const size_t seals = files / ledger::kParts.size();
    Bytes content;
    while (content.size() < wanted.extent.size) {
      const uint64_t offset = wanted.extent.offset + content.size();
      const size_t file =
          std::ranges::upper_bound(layout.starts, offset) - layout.starts.begin() - 1;
      const store::Extent within{offset - layout.starts[file], wanted.extent.size - content.size()};
      const Result<Bytes> piece = file == files ? slice(layout.table, within)
                                                : read_file(layout.first + file % seals,
                                                            ledger::kParts[file / seals], within);
      PLEDGER_TRY(piece);
      if (piece->empty()) break;
      content.insert(content.end(), piece->begin(), piece->end());
    }
    content.resize(wanted.extent.size);
    return content;
  }

 private:
  struct Layout {
    ledger::SealNumber first = 0;
    std::vector<uint64_t> starts{0};  // Of every file in the content's order, and of the table.
    Bytes table;
  };

  static Bytes slice(ByteView bytes, const store::Extent& extent) {
    bytes = bytes.subspan(std::min<uint64_t>(extent.offset, bytes.size()));
    return to_bytes(bytes.first(std::min<uint64_t>(extent.size, bytes.size())));
  }

  Result<> lay_out(store::SegmentIndex index) {
    const auto segment = store::load_segment(context_.disk, index);
    PLEDGER_TRY(segment);
    Layout layout{segment->plan.first};
    std::vector<store::TableRow> rows(segment->plan.seals());
    for (const ledger::Part part : ledger::kParts) {
      for (size_t row = 0; row < rows.size(); ++row) {
        const ledger::SealNumber number = layout.first + row;
        const auto file = number == 1 ? first_seal(part) : archive_->read(number, part);
        PLEDGER_TRY(file);
        rows[row][index_of(part)] = {static_cast<uint32_t>(file->size()),
                                     store::checksum_of(*file)};
        layout.starts.push_back(layout.starts.back() + file->size());
      }
    }
    layout.table = encode(rows);
    if (layouts_.size() >= kMaxLayouts) layouts_.erase(layouts_.begin());
    layouts_.emplace(index, std::move(layout));
    return {};
  }

  Result<Bytes> read_file(ledger::SealNumber number, ledger::Part part,
                          const store::Extent& extent) {
    if (number != 1) return archive_->read_unchecked(number, part, extent.offset, extent.size);
    return first_seal(part).map([&](const Bytes& file) { return slice(file, extent); });
  }

  Result<Bytes> first_seal(ledger::Part part) {
    if (!first_seal_) {
      store::MemoryFileSystem disk;
      PLEDGER_TRY(init_storage(disk, *context_.setup.genesis, context_.verifier));
      auto files = store::Archive::open(disk).and_then([](auto&& one) { return one->read(1); });
      PLEDGER_TRY(files);
      first_seal_ = std::move(*files);
    }
    return (*first_seal_)[index_of(part)];
  }

  const Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  std::map<store::SegmentIndex, Layout> layouts_;
  std::optional<ledger::SealFiles> first_seal_;
};

ContentServer::ContentServer(Context& context, std::shared_ptr<const store::Archive> archive)
    : context_(context),
      reader_(std::make_shared<Reader>(context, std::move(archive))),
      alarm_(context.threads.loop, [this] { serve_next(); }) {}

void ContentServer::serve(ValidatorId from, const ContentWanted& wanted) {
  if (wanted.extent.size > kMaxContentBytes || wanted.extent.offset > UINT64_MAX / 2 ||
      context_.validators()->epoch() == 0) {
    return context_.refuse(from, {"malformed", "it asks for content that no validator gives"});
  }
  const size_t open = std::ranges::count(waiting_, from, [](const auto& one) { return one.first; });
  if (open >= kMaxContentRequestsOfPeer) return;
  waiting_.emplace_back(from, wanted);
  serve_next();
}

void ContentServer::serve_next() {
  constexpr size_t kMaxQueuedContent = 8 << 20;
  if (is_reading_ || waiting_.empty()) return;
  if (context_.now() < resume_at_) return alarm_.ring_by(resume_at_);
  const ValidatorId from = waiting_.front().first;
  const ContentWanted wanted = waiting_.front().second;
  waiting_.pop_front();
  is_reading_ = true;
  resume_at_ = context_.now() +
               time_to_move(wanted.extent.size, context_.setup.policy.history.rebuild_bytes_per_s);
  offload(
      context_.threads.readers, context_.threads.loop,
      [reader = reader_, wanted] { return reader->read(wanted); },
      lifetime_.guard([this, from, request = wanted.request](Result<Bytes> content) {
        is_reading_ = false;
        if (context_.transport.queued_bytes(from) <= kMaxQueuedContent)
          context_.send(from, ContentCopy{request, std::move(content).value_or(Bytes{})});
        serve_next();
      }));
}

}  // namespace pledger::validator
