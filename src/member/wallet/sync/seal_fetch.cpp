#include "wallet/sync/seal_fetch.h"

namespace pledger::wallet {
namespace {

Result<ledger::Detail> read_details(const ledger::SealHeader& header, size_t rows, ByteView file) {
  auto detail = ledger::read_detail(header, file);
  if (detail && detail->rows.size() != rows) return fail("bad_seal", "its files differ in length");
  return detail;
}

}  // namespace

Result<FetchedSeal> read_files(const FeedFile& scan_file,
                               const std::optional<FeedFile>& detail_file) {
  const auto header = ledger::read_header(scan_file.bytes);
  PLEDGER_TRY(header);
  auto scan = ledger::read_packed_scan(*header, scan_file.bytes, scan_file.reply);
  PLEDGER_TRY(scan);
  auto detail =
      detail_file ? read_details(*header, scan->rows.size(), detail_file->bytes) : ledger::Detail();
  PLEDGER_TRY(detail);
  return FetchedSeal{*header, std::move(*scan), std::move(*detail), scan_file.backing};
}

SealFetch::SealFetch(Loop& loop, Workers& workers, Client& client, ledger::SealNumber number,
                     Callback<FetchedSeal> done)
    : loop_(loop),
      workers_(workers),
      number_(number),
      done_(std::move(done)),
      scans_(
          loop, client.feed_sources(), ledger::Part::scan, FileStream::AtEnd::stop,
          [this] { on_file(); }, &client.seal_check()),
      details_(loop, client.feed_sources(), ledger::Part::detail, FileStream::AtEnd::stop,
               [this] { on_file(); }) {
  for (FileStream* stream : {&scans_, &details_}) {
    stream->seek(number);
    stream->know(number);
  }
}

void SealFetch::on_file() {
  if (!scan_) scan_ = scans_.take();
  std::optional<FeedFile> detail = scan_ ? details_.take() : std::nullopt;
  if (!detail) return;
  offload(
      workers_, loop_,
      [scan = std::exchange(scan_, {}), detail = std::move(detail)] {
        return read_files(*scan, detail);
      },
      lifetime_.guard([this](Result<FetchedSeal> seal) { on_read(std::move(seal)); }));
}

void SealFetch::on_read(Result<FetchedSeal> seal) {
  // The callback may destroy this.
  if (seal && seal->header.number == number_)
    return std::exchange(done_, nullptr)(std::move(*seal));
  scans_.reject(number_);
  details_.reject(number_);
}

}  // namespace pledger::wallet
