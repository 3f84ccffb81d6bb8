#include "wallet/requests/like_index.h"

#include <fmt/format.h>

#include <algorithm>

#include "notes/likeness.h"
#include "notes/ref.h"

namespace pledger::wallet {
namespace {

// These have only keys. Like the answers, they never go back when a recovery undoes seals.
constexpr std::string_view kLikeTable = "answers.like.1";
constexpr std::string_view kGuardedTable = "answers.guarded.1";  // By operation and plain form.
constexpr std::string_view kDifferentTable = "answers.different.1";

constexpr uint8_t kAfterAll = 0xFF;  // It is no Role, and no byte of UTF-8.

// What a form is to its reference.
enum class Role : uint8_t { outline, remains };

Bytes joined(Bytes start, ByteView rest) {
  start.insert(start.end(), rest.begin(), rest.end());
  return start;
}

KeyRange keys_from(const Bytes& start) { return {start, joined(start, {&kAfterAll, 1})}; }

Bytes statement_of(const Request& request) {
  return encode(request.operation, notes::plain_ref(request.ref), request.amount, request.to);
}

}  // namespace

void LikeIndex::add(const Request& request) {
  const std::string plain = notes::plain_ref(request.ref);
  const ByteView ref = as_bytes(request.ref);
  if (plain != request.ref) {
    store_.put(kGuardedTable, joined(encode(catalogue_.refs_of(request.operation), plain), ref),
               {});
    has_guarded_ = true;
  }
  const std::vector<Bytes> groups = catalogue_.groups_of(request);
  if (groups.empty()) return;
  const notes::Forms forms = notes::forms_of(plain);
  for (const Bytes& group : groups) {
    const auto file = [&](const std::string& form, Role role) {
      store_.put(kLikeTable, joined(encode(request.operation, form, group, role), ref), {});
    };
    file(forms.outline, Role::outline);
    for (const std::string& form : forms.remains) file(form, Role::remains);
  }
}

Result<std::vector<std::string>> LikeIndex::refs_like(const Request& request) const {
  const notes::Forms forms = notes::forms_of(notes::plain_ref(request.ref));
  std::vector<std::string> refs;
  for (const Bytes& group : catalogue_.groups_of(request)) {
    // Two references that only share one of their remains are not alike.
    const auto seek = [&](const std::string& form, bool only_outlines) -> Result<> {
      const Bytes start = encode(request.operation, form, group);
      const auto rows = store_.range(
          kLikeTable, keys_from(only_outlines ? joined(start, encode(Role::outline)) : start),
          kMostHits + 1);
      PLEDGER_TRY(rows);
      for (const Row& row : *rows) {
        const std::string_view ref = as_text(row.key).substr(start.size() + sizeof(Role));
        if (ref != request.ref) refs.emplace_back(ref);
      }
      if (rows->size() <= kMostHits) return {};
      return fail("lookalike",
                  fmt::format("\"{}\" may repeat one of very many requests whose references are "
                              "nearly the same, such as \"{}\": use the right reference, or state "
                              "that this one is different",
                              request.ref, refs.back()));
    };
    PLEDGER_TRY(seek(forms.outline, /*only_outlines=*/false));
    for (const std::string& form : forms.remains) PLEDGER_TRY(seek(form, /*only_outlines=*/true));
  }
  std::ranges::sort(refs);
  refs.erase(std::ranges::unique(refs).begin(), refs.end());
  return refs;
}

Result<std::vector<std::string>> LikeIndex::guarded_forms_of(Operation operation,
                                                             const std::string& plain) const {
  if (!has_guarded_) {
    const auto any = store_.range(kGuardedTable, {encode(uint8_t{0}), {kAfterAll, kAfterAll}}, 1);
    PLEDGER_TRY(any);
    has_guarded_ = !any->empty();
  }
  std::vector<std::string> refs;
  if (!*has_guarded_) return refs;
  const Bytes start = encode(catalogue_.refs_of(operation), plain);
  const auto rows = store_.list(kGuardedTable, start);
  PLEDGER_TRY(rows);
  for (const Row& row : *rows) refs.emplace_back(as_text(row.key).substr(start.size()));
  return refs;
}

void note_as_different(Store& store, const Request& request) {
  store.put(kDifferentTable, statement_of(request), {});
}

Result<bool> is_stated_different(const Store& store, const Request& request) {
  return store.get(kDifferentTable, statement_of(request)).map([](const auto& row) {
    return row.has_value();
  });
}

}  // namespace pledger::wallet
