// Values that are read by the common codec: rows of a wallet's or a host's store, public fields,
// and a remote prover's answer. The input's first byte chooses the type.
#include "base/check.h"
#include "contracts/pool/api/imports/import.h"
#include "contracts/pool/wallet/loans/loan.h"
#include "contracts/pool/wallet/pairs.h"
#include "contracts/pool/wallet/payments.h"
#include "contracts/pool/wallet/postings.h"
#include "host/core/mail.h"
#include "ledger/governors.h"
#include "ledger/validator_set.h"
#include "wallet/history/history.h"
#include "wallet/history/kept_row.h"
#include "wallet/recovery/losses.h"
#include "wallet/requests/record.h"

namespace {

using namespace pledger;

// A row may end early, so it need not be written as it was read. But that must then be stable.
template <class T>
void read_as(ByteView bytes) {
  const Result<T> value = decode<T>(bytes);
  if (!value) return;
  const Bytes written = encode(*value);
  PLEDGER_CHECK(encode(decode<T>(written).value()) == written);
}

void read_as_fields(ByteView bytes) {
  ledger::Fields fields;
  fields.apply({{ledger::kSystem, ledger::kEpochField}, to_bytes(bytes)});
  const ledger::Position start = start_of_next_seal(fields, 5);
  PLEDGER_CHECK(start >= 5 && start >> ledger::kTreeDepth == 0);

  const ledger::FieldChange change{{ledger::kSystem, ledger::kFormerGovernorsField},
                                   to_bytes(bytes)};
  if (const auto keys = governors_before({&change, 1}, ledger::Detail{}))
    PLEDGER_CHECK(as_text(bytes).ends_with(as_text(encode(*keys))));
}

constexpr std::array kReaders{read_as_fields,
                              read_as<ledger::Proof>,
                              read_as<ledger::SignedUpdate>,
                              read_as<notes::HeldNote>,  // A book of pledges.
                              read_as<host::Parcel>,
                              read_as<pool::CreditLine>,
                              read_as<service::Import>,
                              read_as<pool::Loan>,
                              read_as<pool::Pair>,
                              read_as<pool::Payment>,
                              read_as<pool::Posting>,
                              read_as<wallet::HistoryEntry>,
                              read_as<wallet::Loss>,
                              read_as<wallet::OpenRequest>,
                              read_as<wallet::OwnRows>,
                              read_as<wallet::KeptRow>};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  // A fuzzer seldom guesses where a long value ends, so each input is tried at many lengths.
  const ByteView bytes(data + 1, size - 1);
  for (size_t end = size - std::min<size_t>(size, 64); end < size; ++end)
    kReaders[data[0] % kReaders.size()](bytes.first(end));
  return 0;
}
