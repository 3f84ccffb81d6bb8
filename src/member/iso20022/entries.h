// The parts of bank_file.h's reader.
#pragma once

#include "iso20022/bank_file.h"

namespace pledger::iso20022 {

// Adds the movements of an Ntry. `statement` has all that came before its entries.
Result<> read_entry(const Element& entry, const Element& statement,
                    std::vector<ListedMovement>& out);

// A page's number may also stand in the header of the message that has these movements.
void note_page(const Element& message, std::span<ListedMovement> movements);

Error too_many_items();

// The cut falls between two characters.
std::string cut_to(size_t most_bytes, const std::string& text);

// The text of an id, or nothing for the words that banks write in place of one.
std::string id_at(const Element& element, std::initializer_list<std::string_view> paths);

}  // namespace pledger::iso20022
