//! A user is never given another's stored answer.

use crate::{accept, programs, reject};

programs! { accept;
    token_whose_user_is_in_the_key_or_the_identity: r#"
        setting keys: Secret
        token User signed by keys from "issuer" for "audience"
        request mine(user: Text from "sub", id: Text, is_admin: Bool from "admin") = POST "/mine" bearer User
        mine |> if is_admin => once id at Desk[user] ordered "the first counts" |> reply 0
             |> let both = { user, id }
             |> once both at Desk[id] ordered "the first counts"
             |> reply 1
        go |> reply {}"#
}

programs! { reject;
    token_whose_user_is_left_out_of_a_once_or_only_partly_in_it: r#"
        setting keys: Secret
        token User signed by keys from "issuer" for "audience"
        request mine(user: Text from "sub", id: Text) = POST "/mine" bearer User
        request any(mail: Text from "email") = POST "/any" bearer User
        mine |> once "{user}{id}" at Desk[id] ordered "the first counts" |> reply user
        any |> once mail at Desk[mail] |> reply mail
        go |> reply {}"#
}
