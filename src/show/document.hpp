// A whole show as bytes: what a controller stores, and what a request to apply a file carries.
#pragma once

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

Blob to_document(const Show& show);

/// Fails if the bytes are damaged, or if a position in them names nothing.
Result<Show> from_document(Bytes document);

}  // namespace corvane::show
