// A scan file whose rows are read where they lie. A wallet needs a quarter of each row's bytes, and
// all of only a few rows, so decoding them would be a tenth of its cost of following.
#pragma once

#include <cstddef>

#include "ledger/seal.h"

namespace pledger::ledger {

class PackedRows {
 public:
  // In every format, a row in the file is a ScanRow's memory up to `format`.
  static constexpr size_t kRowBytes = offsetof(ScanRow, format);
  static_assert(std::has_unique_object_representations_v<ScanRow> && alignof(ScanRow) == 1);

  PackedRows() = default;
  // It holds on to `owner`, which keeps `rows` alive.
  PackedRows(std::shared_ptr<const Bytes> owner, ByteView rows, Format format)
      : owner_(std::move(owner)), rows_(rows), format_(format) {}
  // A copy of rows that have one format.
  explicit PackedRows(std::span<const ScanRow> rows);

  Format format() const { return format_; }
  size_t size() const { return rows_.size() / kRowBytes; }
  ScanRow at(size_t row) const;

  std::vector<TreeHash> leaves() const { return column<TreeHash>(offsetof(ScanRow, leaf)); }
  std::vector<Salt> salts() const { return column<Salt>(offsetof(ScanRow, delivery.salt)); }
  std::vector<Tag> own_tags() const { return column<Tag>(offsetof(ScanRow, delivery.own_tag)); }
  std::vector<Tag> peer_tags() const { return column<Tag>(offsetof(ScanRow, delivery.peer_tag)); }
  template <class Start>
  std::vector<Start> starts_of_boxes() const {
    return column<Start>(offsetof(ScanRow, delivery.peer_box));
  }

 private:
  template <class Field>
  std::vector<Field> column(size_t offset) const {
    std::vector<Field> fields(size());
    for (Field& field : fields) {
      std::memcpy(field.bytes.data(), rows_.data() + offset, Field::kSize);
      offset += kRowBytes;
    }
    return fields;
  }

  std::shared_ptr<const Bytes> owner_;
  ByteView rows_;
  Format format_ = kCurrentFormat;
};

struct PackedScan {
  PackedRows rows;
  std::vector<FieldChange> changes;
  std::vector<ActNotice> acts;
  RunningSums running_sums;
};

// Checks what `read_scan` does. `owner` holds the file, or is null if that outlives the result.
Result<PackedScan> read_packed_scan(const SealHeader& header, ByteView scan_file,
                                    std::shared_ptr<const Bytes> owner);

}  // namespace pledger::ledger
