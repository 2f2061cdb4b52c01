// Keeps a router's tokens as their file says, while that is edited.
#pragma once

#include <thread>

#include "api/router.hpp"
#include "api/token_ledger.hpp"

namespace corvane::api {

/// Call it before the server runs. From then on the file is read on the thread that this returns, so a disk that stalls
/// holds up no request.
std::jthread watch_tokens(std::filesystem::path file, TokenLedger ledger, http::Server& server, Router& router);

}  // namespace corvane::api
