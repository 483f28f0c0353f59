" Highlighting for Becalm. Most words are keywords only in one position, so these patterns look at what is around them.

if exists('b:current_syntax')
  finish
endif

syntax keyword becalmKeyword and else for if in let match not or then
syntax keyword becalmConstant true false none some GET POST PUT PATCH DELETE
syntax match becalmType /\<\u\w*/
syntax match becalmNumber /\<\d[0-9_]*/
syntax match becalmOperator /|>\|=>\|->\|??/
syntax match becalmItem /^\(setting\|token\|type\|enum\|role\|state\|request\|service\|fn\|flow\|stream\|watch\)\ze\s\+\w/
syntax match becalmKeyword /\s\zslive\ze\s*$/
syntax match becalmKeyword /\.\@1<!\<\(as\|at\|by\|into\|from\|to\|until\|within\|signed by\|with\|expecting\|replicas\|limit\|bearer\|header\|answer\|unless\|when in doubt needs\|when in doubt counts\|retry\|form\|json\|tally\)\ze\s\+-\=[[:alnum:]_"{[(]/
syntax match becalmKeyword /\<sealed\ze\s\+with\>/
syntax match becalmKeyword /\<\(was\|later\|retired\)\ze\s\+\w/
syntax match becalmKeyword /\<expires\s\+after\>/
syntax match becalmStep /\([|=]>\_s*\)\@40<=\<\(merge\|read\|close\|once\|seal\|take\|fold\|first\|last\|call\|commit\|release\|erase\|wait\|early\|done\|reply\|error\|each\|filter\)\>\ze\(\s*[[:alnum:]_"{[]\|\s\+-\w\|\s\+(\|\s*$\)/
syntax match becalmItem /^\(test\|setup\|set\)\ze\s/
syntax match becalmStep /^\s*\zs\(expect\|together\|with faults\|pass\)\ze\s/
syntax match becalmMark /\<\(ordered\|global\)\ze\s*"/
syntax match becalmMark /\<so\s\+far\>/
syntax match becalmComment "//.*" contains=@Spell
syntax region becalmText start=/"/ end=/"/ end=/$/ contains=becalmEscape,becalmInterpolation
syntax match becalmEscape /\\./ contained
syntax region becalmInterpolation matchgroup=becalmEscape start=/{/ end=/}/ oneline contained contains=TOP

highlight default link becalmKeyword Keyword
highlight default link becalmConstant Constant
highlight default link becalmType Type
highlight default link becalmNumber Number
highlight default link becalmOperator Operator
highlight default link becalmItem Structure
highlight default link becalmStep Function
highlight default link becalmMark Special
highlight default link becalmComment Comment
highlight default link becalmText String
highlight default link becalmEscape SpecialChar

let b:current_syntax = 'becalm'
