#pragma once

#include "validator/replica.h"

namespace pledger::validator {

// Opens the storage and runs a replica on it. After a fault it starts another, which is the same
// as restarting the process; after divergence it erases the disk first.
class Supervisor {
 public:
  Supervisor(Context& context, Feed& feed);

  // The rest are for the node's loop. Null while the storage is being opened.
  Replica* replica() const { return replica_.get(); }
  Status status() const;

 private:
  void open();
  void opened(Result<Storage> storage);
  void restart(const Error& error);

  Context& context_;
  Feed& feed_;
  std::unique_ptr<Replica> replica_;
  std::optional<std::string> problem_;
  bool must_erase_ = false;
};

}  // namespace pledger::validator
