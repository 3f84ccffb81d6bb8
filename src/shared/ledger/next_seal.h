#pragma once

#include "ledger/seal_file.h"
#include "ledger/tree.h"

namespace pledger::ledger {

// It has the encoding of a PublicState, and takes no time to make however large the state is.
struct SharedState {
  SealHeader header;
  Frontier frontier;
  Fields fields;
};

// The seal in the making: what has committed since the last one. Each record is encoded, hashed
// and added to the tree as it comes, so that closing the seal holds up no receipt.
class NextSeal {
 public:
  // It makes room for files a little larger than `like`.
  NextSeal(Format format, const Frontier& start, const SealFiles& like = {});

  Format format() const { return format_; }
  const Frontier& frontier() const { return frontier_; }
  Position end() const { return frontier_.size; }
  bool has_acts() const { return !acts_.empty(); }
  const std::vector<Abort>& aborts() const { return aborts_; }

  void add(const Prepared& prepared);
  void add(const Abort& entry) { aborts_.push_back(entry); }

  // Fills in the header's format, end, root and hashes. Nothing may be added afterwards.
  SealFiles close(SealHeader& header, const OutlineHash& earlier_outlines,
                  const std::vector<FieldChange>& changes, const RunningSums& running_sums,
                  const std::optional<SharedState>& state_before);

 private:
  void add_rows(const ScanRow& scan, const DetailRow& detail,
                const std::optional<RowHash>& detail_hash = {});
  void add_rows(const Statement& statement, const Prepared::Effects& effects);

  Format format_;
  Frontier frontier_;
  SealFileWriter scan_;
  SealFileWriter detail_;
  SealFileWriter evidence_;
  std::vector<Tag> hints_;
  std::vector<ActNotice> acts_;
  std::vector<Abort> aborts_;
};

}  // namespace pledger::ledger
