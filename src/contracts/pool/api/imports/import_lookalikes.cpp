#include "contracts/pool/api/imports/import_lookalikes.h"

namespace pledger::service {
namespace {

// A request moves from a saved file to the desk, and from there to the history. They are read in
// that order, so none can slip past while the reading takes turns with other work.
class Comparison : public std::enable_shared_from_this<Comparison> {
 public:
  Comparison(Context& context, Call::Ptr call, std::shared_ptr<sheets::Lookalikes> rows,
             Context::Slice done)
      : context_(context), call_(std::move(call)), rows_(std::move(rows)), done_(std::move(done)) {}

  Result<> read_some() {
    if (!open_files_.empty()) {
      const auto slice = imports_of(context_).tables().slice(open_files_.back(), next_row_);
      PLEDGER_TRY(slice);
      for (const sheets::Row& row : *slice) rows_->compare(row.request);
      next_row_ = slice->empty() ? 0 : next_row_ + slice->size();
      if (slice->empty()) open_files_.pop_back();
      return read_later();
    }
    if (!on_desk_) on_desk_ = context_.wallet.unsealed();
    for (size_t count = 0; count < kEntriesAtOnce && !on_desk_->empty(); ++count) {
      compare(on_desk_->back()->request());
      on_desk_->pop_back();
    }
    return on_desk_->empty() ? ask_for_page() : read_later();
  }

 private:
  using Entries = std::vector<wallet::HistoryEntry>;

  static constexpr size_t kEntriesAtOnce = 2'000;
  static constexpr pool::Operation kStop = pool::Operation::stop;

  Result<> read_later() {
    context_.in_next_slice(call_, std::bind_front(&Comparison::read_some, shared_from_this()));
    return {};
  }

  void compare(const wallet::Request& request) {
    if (pool::is_pools(request.operation)) rows_->compare(pool::from_wallet(request));
  }

  // It waits for no seal, so a file is taken even while the ledger is out of reach.
  Result<> ask_for_page() {
    const auto on_page = [self = shared_from_this()](const Result<Entries>& page) {
      const Result<> read = page.and_then([&](const Entries& all) { return self->read_page(all); });
      if (!read) self->call_->send_error(read.error());
    };
    context_.wallet.more_history(
        {.from_sequence = next_sequence_,
         .with_labels = rows_->has_only_stops() ? wallet::label_of(to_wallet(kStop)) : 0,
         .newest_first = false,
         .limit = kEntriesAtOnce},
        context_.lifetime.guard(on_page));
    return {};
  }

  Result<> read_page(const Entries& entries) {
    for (const wallet::HistoryEntry& entry : entries) {
      if (const auto* own = std::get_if<wallet::Decision>(&entry.what)) compare(own->request);
    }
    if (entries.size() < kEntriesAtOnce) return done_();
    next_sequence_ = entries.back().sequence + 1;
    return read_later();
  }

  Context& context_;
  Call::Ptr call_;
  std::shared_ptr<sheets::Lookalikes> rows_;
  Context::Slice done_;
  std::vector<ImportId> open_files_ = imports_of(context_).being_entered();
  size_t next_row_ = 0;
  std::optional<std::vector<wallet::SharedRecord>> on_desk_;
  uint64_t next_sequence_ = 0;
};

}  // namespace

void compare_with_requests(Context& context, const Call::Ptr& call,
                           std::shared_ptr<sheets::Lookalikes> rows, Context::Slice done) {
  const Result<> begun =
      rows->is_empty()
          ? done()
          : std::make_shared<Comparison>(context, call, rows, std::move(done))->read_some();
  if (!begun) call->send_error(begun.error());
}

}  // namespace pledger::service
