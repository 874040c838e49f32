//! `#[derive(Wire)]`: a struct is its fields in order, and an enum is its variant's tag, then that variant's fields.
//!
//! `#[wire(tag = N)]` gives a variant its tag. An enum that is stored has one on every variant, so that moving or
//! deleting a variant renumbers nothing. In any other enum the tags count up in order.
//!
//! `#[wire(since = N)]` marks what version N added, and may go anywhere in the list:
//!
//! - Below that version a field is not written, and reads as its default.
//! - Below that version a variant cannot be written. With no tag of its own, it is numbered after all older variants.

use std::collections::BTreeMap;

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Attribute, Data, DataEnum, DeriveInput, Fields, LitInt, Variant, parse_macro_input};

/// Implements `sennit_wire::Wire`.
#[proc_macro_derive(Wire, attributes(wire))]
pub fn derive_wire(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    implement(&parse_macro_input!(input as DeriveInput)).unwrap_or_else(syn::Error::into_compile_error).into()
}

fn implement(input: &DeriveInput) -> syn::Result<TokenStream> {
    let name = &input.ident;
    let Code { encode, decode, describe } = match &input.data {
        Data::Struct(data) => {
            let (pattern, Code { encode, decode, describe }) = for_fields(&data.fields)?;
            Code {
                encode: quote!(let Self #pattern = self; #encode),
                decode: quote!(Ok(Self #decode)),
                describe: group("struct", name, describe),
            }
        }
        Data::Enum(data) => for_variants(name, data)?,
        Data::Union(_) => return Err(syn::Error::new_spanned(name, "a union has no encoding")),
    };
    Ok(quote! {
        impl ::sennit_wire::Wire for #name {
            fn describe(schema: &mut ::sennit_wire::Schema) { #describe }

            #[inline]
            fn encode(&self, out: &mut ::sennit_wire::Encoder) { #encode }

            #[inline]
            fn decode(
                input: &mut ::sennit_wire::Decoder,
            ) -> ::core::result::Result<Self, ::sennit_wire::Malformed> { #decode }
        }
    })
}

/// One part of each of the three methods.
struct Code {
    encode: TokenStream,
    decode: TokenStream,
    describe: TokenStream,
}

fn for_variants(name: &syn::Ident, data: &DataEnum) -> syn::Result<Code> {
    let (kind, variants) = tag_variants(data)?;
    let (mut encodes, mut decodes, mut describes) = (Vec::new(), Vec::new(), TokenStream::new());
    for (tag, (since, variant)) in variants {
        let (pattern, Code { encode, decode, describe }) = for_fields(&variant.fields)?;
        let (variant, path) = (&variant.ident, format!("{name}::{}", variant.ident));
        let require = since.map(|since| quote!(out.require_version(#since, #path);));
        encodes.push(quote!(Self::#variant #pattern => { #require out.byte(#tag); #encode }));
        let check = since.map(|since| quote!(input.require_version(#since)?;));
        decodes.push(quote!(#tag => { #check Ok(Self::#variant #decode) }));
        let describe = group(&format!("variant {tag}"), variant, describe);
        describes.extend(match since {
            Some(since) => quote!(schema.variant_since(#since, |schema| { #describe });),
            None => describe,
        });
    }
    let unknown = quote!(Err(::sennit_wire::Malformed(concat!("unknown ", stringify!(#name)))));
    Ok(Code {
        encode: quote!(match self { #(#encodes)* }),
        decode: quote!(match input.byte()? { #(#decodes)* _ => #unknown }),
        describe: group(kind, name, describes),
    })
}

/// Each variant with its `since`, by its tag.
type Variants<'a> = BTreeMap<u8, (Option<u32>, &'a Variant)>;

/// Also gives the enum's kind in a schema.
fn tag_variants(data: &DataEnum) -> syn::Result<(&'static str, Variants<'_>)> {
    let marked = data.variants.iter().map(|variant| Ok((Marks::parse(&variant.attrs)?, variant)));
    let mut marked = marked.collect::<syn::Result<Vec<_>>>()?;
    marked.sort_by_key(|(marks, _)| marks.since);
    let is_tagged = marked.iter().any(|(marks, _)| marks.tag.is_some());
    let mut variants = Variants::new();
    for ((marks, variant), position) in marked.into_iter().zip(0u8..) {
        if is_tagged && marks.tag.is_none() {
            return Err(syn::Error::new_spanned(
                &variant.ident,
                "it needs `#[wire(tag = N)]`, like the others",
            ));
        }
        if let Some((_, other)) = variants.insert(marks.tag.unwrap_or(position), (marks.since, variant)) {
            return Err(syn::Error::new_spanned(
                &variant.ident,
                format!("`{}` has the same tag", other.ident),
            ));
        }
    }
    Ok((if is_tagged { "enum" } else { "untagged enum" }, variants))
}

/// The pattern that takes a list of fields apart, and the code for them.
fn for_fields(fields: &Fields) -> syn::Result<(TokenStream, Code)> {
    let members: Vec<_> = fields.members().collect();
    let bindings: Vec<_> = (0..members.len()).map(|number| format_ident!("field_{number}")).collect();
    let (mut encodes, mut decodes, mut describes) = (TokenStream::new(), Vec::new(), TokenStream::new());
    for (field, binding) in fields.iter().zip(&bindings) {
        let field_type = &field.ty;
        let encode = quote!(::sennit_wire::Wire::encode(#binding, out););
        let decode = quote!(::sennit_wire::Wire::decode(input)?);
        let describe = quote!(<#field_type as ::sennit_wire::Wire>::describe);
        if let Some(since) = Marks::parse(&field.attrs)?.since {
            encodes.extend(quote!(if out.version() >= #since { #encode }));
            decodes.push(quote!(if input.version() >= #since { #decode } else { Default::default() }));
            describes.extend(quote!(schema.field_since(#since, #describe);));
        } else {
            encodes.extend(encode);
            decodes.push(decode);
            describes.extend(quote!(#describe(schema);));
        }
    }
    let code = Code { encode: encodes, decode: quote!({ #(#members: #decodes),* }), describe: describes };
    Ok((quote!({ #(#members: #bindings),* }), code))
}

fn group(kind: &str, name: &syn::Ident, parts: TokenStream) -> TokenStream {
    quote!(schema.group(#kind, stringify!(#name), |schema| { let _ = &schema; #parts });)
}

/// What `#[wire(..)]` says of a field or a variant.
#[derive(Default)]
struct Marks {
    since: Option<u32>,
    tag: Option<u8>,
}

impl Marks {
    fn parse(attributes: &[Attribute]) -> syn::Result<Self> {
        let mut marks = Self::default();
        for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("wire")) {
            attribute.parse_nested_meta(|meta| {
                if meta.path.is_ident("since") {
                    marks.since = Some(meta.value()?.parse::<LitInt>()?.base10_parse()?);
                } else if meta.path.is_ident("tag") {
                    marks.tag = Some(meta.value()?.parse::<LitInt>()?.base10_parse()?);
                } else {
                    return Err(meta.error("expected `since = N` or `tag = N`"));
                }
                Ok(())
            })?;
        }
        Ok(marks)
    }
}
