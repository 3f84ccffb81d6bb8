#include "consortium/agenda.h"

#include <absl/strings/ascii.h>

#include <deque>
#include <map>

#include "crypto/hash.h"

namespace pledger::consortium {
namespace {

constexpr uint8_t kPostVersion = 1;
constexpr size_t kPartBytes = pool::kMaxPostBytes - 48;
constexpr size_t kSlotsLeftForSignatures = 16;

struct Part {
  uint8_t index = 0;
  Bytes bytes;
};

struct Post {
  ProposalHash proposal;
  std::variant<Part, ledger::Endorsement> what;
};

Result<Post> decode_post(ByteView bytes) { return decode_versioned<Post>(kPostVersion, bytes); }

bool is_of_later_release(const Bytes* post) {
  return post != nullptr && !post->empty() && post->front() > kPostVersion;
}

struct Gathered {
  std::map<notes::MemberId, std::map<uint8_t, Bytes>> parts;  // By bank, and then by index.
  std::vector<ledger::Endorsement> endorsements;
};

std::map<ProposalHash, Gathered> gather(const ledger::Fields& fields) {
  std::map<ProposalHash, Gathered> gathered;
  for (const auto& [key, value] : fields.entries(pool::contract(), pool::kPostsField)) {
    const auto slot = decode<pool::PostSlot>(key.item.value_or(Bytes{}));
    const Result<Post> post = decode_post(*value);
    if (!slot || !post) continue;
    if (const Part* part = std::get_if<Part>(&post->what)) {
      gathered[post->proposal].parts[slot->bank][part->index] = part->bytes;
    } else {
      gathered[post->proposal].endorsements.push_back(std::get<ledger::Endorsement>(post->what));
    }
  }
  return gathered;
}

// What a bank cuts into parts.
struct Posted {
  notes::Address poster;
  Bytes proposal;
};

// None unless the bank posted all of it, under the key that it has now.
std::optional<Bytes> posted_in(const std::map<uint8_t, Bytes>& parts, const notes::Member& bank) {
  Bytes whole;
  for (const auto& [index, part] : parts) whole.insert(whole.end(), part.begin(), part.end());
  const Result<Posted> posted = decode<Posted>(whole);
  if (!posted || posted->poster != bank.keys.address || bank.locked || bank.retired) {
    return std::nullopt;
  }
  return posted->proposal;
}

std::optional<Proposal> proposal_in(const std::map<uint8_t, Bytes>& parts,
                                    const notes::Member& bank) {
  Result<Proposal> proposal = decode_proposal(posted_in(parts, bank).value_or(Bytes{}));
  // A control character could forge lines of the agenda on an approver's terminal.
  if (!proposal || std::ranges::any_of(describe(proposal->measure), absl::ascii_iscntrl)) {
    return std::nullopt;
  }
  return std::move(*proposal);
}

// A bank that has locked itself is still a governor, but whatever its key signed may be a thief's.
bool is_unlocked_governor(const PublicView& view, const crypto::SignerKey& key) {
  const Bytes* name = view.fields.find({ledger::kSystem, ledger::kGovernorsField, encode(key)});
  const notes::Member* bank =
      name != nullptr ? view.pool->registry().find(as_text(*name)) : nullptr;
  return bank != nullptr && !bank->locked;
}

}  // namespace

ProposalHash hash_of(const Proposal& proposal) {
  return crypto::hash<ProposalHash>("proposal", encode_proposal(proposal));
}

std::vector<OpenProposal> agenda_of(const PublicView& view) {
  std::vector<OpenProposal> agenda;
  for (const auto& [hash, gathered] : gather(view.fields)) {
    for (const auto& [bank, parts] : gathered.parts) {
      const notes::Member* poster = view.pool->registry().find(bank);
      const auto proposal = poster != nullptr ? proposal_in(parts, *poster) : std::nullopt;
      if (!proposal || hash_of(*proposal) != hash || !check_open(view, *proposal)) continue;
      agenda.push_back({hash, *proposal, poster->name, gathered.endorsements});
      break;
    }
  }
  std::ranges::stable_sort(agenda, {},
                           [](const OpenProposal& open) { return open.proposal.expires_unix_ms; });
  return agenda;
}

Result<OpenProposal> find_open(const PublicView& view, const std::string& hash) {
  for (OpenProposal& open : agenda_of(view)) {
    if (to_hex(open.hash) == hash) return std::move(open);
  }
  return fail("not_found",
              "this proposal is not open: it may have been enacted, been voided or expired");
}

std::set<std::string> banks_with_later_posts(const PublicView& view) {
  const notes::Registry& registry = view.pool->registry();
  std::set<std::string> names;
  for (const auto& [key, value] : view.fields.entries(pool::contract(), pool::kPostsField)) {
    const auto slot = decode<pool::PostSlot>(key.item.value_or(Bytes{}));
    const notes::Member* bank = slot ? registry.find(slot->bank) : nullptr;
    if (bank != nullptr && !bank->locked && !bank->retired && is_of_later_release(&*value)) {
      names.insert(bank->name);
    }
  }
  for (const auto& [hash, gathered] : gather(view.fields)) {
    for (const auto& [id, parts] : gathered.parts) {
      const notes::Member* bank = registry.find(id);
      const auto posted = bank != nullptr ? posted_in(parts, *bank) : std::nullopt;
      if (posted && crypto::hash<ProposalHash>("proposal", *posted) == hash &&
          !decode_proposal(*posted)) {
        names.insert(bank->name);
      }
    }
  }
  return names;
}

std::vector<ledger::Endorsement> endorsements_of(const PublicView& view, const OpenProposal& open) {
  std::vector<ledger::Endorsement> valid;
  if (open.unchecked_endorsements.empty()) return valid;
  const Result<ledger::Motion> motion = motion_of(view, open.proposal);
  if (!motion) return valid;
  const ledger::RecordId id = ledger::id_of(open.proposal.ledger, *motion);
  for (const ledger::Endorsement& one : open.unchecked_endorsements) {
    if (is_unlocked_governor(view, one.governor) &&
        std::ranges::count(valid, one.governor, &ledger::Endorsement::governor) == 0 &&
        crypto::is_signed_by(one.governor, id, one.signature)) {
      valid.push_back(one);
    }
  }
  return valid;
}

Result<std::vector<Bytes>> posts_of(const PublicView& view, const Proposal& proposal,
                                    const notes::Member& bank) {
  const Bytes whole = encode(Posted{bank.keys.address, encode_proposal(proposal)});
  const size_t slots = pool::post_slots(ledger::format_of(view.fields));
  if (whole.size() > (slots - kSlotsLeftForSignatures) * kPartBytes) {
    return fail("too_large",
                "this proposal is too large to post; split it, or pass it to the banks as a file");
  }
  const ProposalHash hash = hash_of(proposal);
  std::vector<Bytes> posts;
  for (size_t at = 0; at < whole.size(); at += kPartBytes) {
    const ByteView bytes = ByteView(whole).subspan(at, std::min(kPartBytes, whole.size() - at));
    posts.push_back(encode_versioned(
        kPostVersion, Post{hash, Part{static_cast<uint8_t>(posts.size()), to_bytes(bytes)}}));
  }
  return posts;
}

Bytes post_of(const ProposalHash& proposal, const ledger::Endorsement& endorsement) {
  return encode_versioned(kPostVersion, Post{proposal, endorsement});
}

Result<std::vector<MissingPost>> missing_posts(const PublicView& view, notes::MemberId bank,
                                               std::span<const Bytes> wanted) {
  const std::vector<OpenProposal> agenda = agenda_of(view);
  std::vector<Bytes> missing(wanted.begin(), wanted.end());
  std::deque<uint8_t> free_slots;
  std::vector<uint8_t> later_slots;  // They may be of use or not, so they are taken last.
  const Result<Post> first = decode_post(wanted.empty() ? Bytes{} : wanted.front());
  for (uint8_t slot = 0; slot < pool::post_slots(ledger::format_of(view.fields)); ++slot) {
    const Bytes* content =
        view.fields.find({pool::contract(), pool::kPostsField, encode(pool::PostSlot{bank, slot})});
    if (content != nullptr && std::erase(missing, *content) > 0) continue;
    if (is_of_later_release(content)) {
      later_slots.push_back(slot);
      continue;
    }
    const Result<Post> post = decode_post(content != nullptr ? *content : Bytes{});
    // A signature of an earlier act goes first, and so do parts that an earlier key posted, which
    // would be read in place of the new ones.
    if (post && first && post->proposal == first->proposal &&
        post->what.index() == first->what.index()) {
      free_slots.push_front(slot);
    } else if (!post || std::ranges::count(agenda, post->proposal, &OpenProposal::hash) == 0) {
      free_slots.push_back(slot);
    }
  }
  free_slots.insert(free_slots.end(), later_slots.begin(), later_slots.end());
  if (free_slots.size() < missing.size()) {
    return fail("too_many_pending",
                "this bank has posted all that it may until some proposals are "
                "enacted or expire; pass files meanwhile");
  }
  std::vector<MissingPost> placed;
  placed.reserve(missing.size());
  for (Bytes& content : missing) placed.push_back({free_slots[placed.size()], std::move(content)});
  return placed;
}

}  // namespace pledger::consortium
