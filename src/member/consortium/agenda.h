// The proposals and signatures that banks have posted on the ledger, so that no file need be
// passed. A post is only a bank's word: each reader checks a proposal, and each signature, for
// itself.
#pragma once

#include <set>

#include "consortium/governance.h"
#include "contracts/pool/rules/post.h"

namespace pledger::consortium {

using ProposalHash = Digest<struct ProposalHashTag>;
ProposalHash hash_of(const Proposal& proposal);

struct OpenProposal {
  ProposalHash hash;
  Proposal proposal;
  std::string posted_by;
  std::vector<ledger::Endorsement> unchecked_endorsements;
};

// Those that are posted whole and may still be enacted, the first to expire first. What a bank has
// posted lapses when it is locked, is retired or gets a new key, so a thief's posts do not last.
std::vector<OpenProposal> agenda_of(const PublicView& view);
// By its hash in hex. Fails with `not_found`.
Result<OpenProposal> find_open(const PublicView& view, const std::string& hash);
// The names of the banks that have a post, or a whole proposal, that only a later release can read.
std::set<std::string> banks_with_later_posts(const PublicView& view);
// The valid ones, of distinct governors that are not locked. This builds the act, which takes
// milliseconds.
std::vector<ledger::Endorsement> endorsements_of(const PublicView& view, const OpenProposal& open);

// What a bank posts to put a proposal on the agenda. Fails with `too_large`.
Result<std::vector<Bytes>> posts_of(const PublicView& view, const Proposal& proposal,
                                    const notes::Member& bank);
Bytes post_of(const ProposalHash& proposal, const ledger::Endorsement& endorsement);

// Those of `wanted` that the bank has not posted, each in a slot that holds nothing that is still
// of use. Fails with `too_many_pending` if they do not fit.
struct MissingPost {
  uint8_t slot = 0;
  Bytes content;
};
Result<std::vector<MissingPost>> missing_posts(const PublicView& view, notes::MemberId bank,
                                               std::span<const Bytes> wanted);

}  // namespace pledger::consortium
